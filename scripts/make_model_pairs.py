"""Trains small models and writes pairs for `wisp-lab delta`. Usage: PAIRS_DIRECTORY tuning|heldout.

The tuning set is a ResNet-18 and a vision transformer. The held-out set is a transformer and a RegNet. None is a published model.
Requires pytorch, torchvision, onnx, safetensors and scikit-learn.
"""

import copy
import pathlib
import sys
from collections.abc import Callable

import numpy as np
import onnx
import onnx.numpy_helper
import safetensors.torch
import sklearn.datasets
import torch
import torchvision

Batch = tuple[torch.Tensor, torch.Tensor]
Writer = Callable[[torch.nn.Module, pathlib.Path], None]

CROP_SIZE = 64
CONTEXT_LENGTH = 64
BATCH_SIZE = 16


def create_image_sampler(photo_index: int) -> Callable[[], Batch]:
    """Returns batches of crops of a photo, labelled with their position on an 8 by 8 grid."""
    photo = torch.tensor(sklearn.datasets.load_sample_images().images[photo_index]).permute(2, 0, 1) / 128 - 1
    limits = torch.tensor(photo.shape[1:]) - CROP_SIZE

    def draw_batch() -> Batch:
        corners = (torch.rand(BATCH_SIZE, 2) * limits).long()
        crops = torch.stack([photo[:, top:top + CROP_SIZE, left:left + CROP_SIZE] for top, left in corners])
        cells = corners * 8 // limits
        return crops + 0.1 * torch.randn_like(crops), cells[:, 0] * 8 + cells[:, 1]

    return draw_batch


def create_text_sampler(relative_path: str) -> Callable[[], Batch]:
    """Returns batches of bytes of a standard library file, labelled with their successors."""
    text = torch.tensor(list((pathlib.Path(copy.__file__).parent / relative_path).read_bytes()))

    def draw_batch() -> Batch:
        windows = text[torch.randint(len(text) - CONTEXT_LENGTH, (BATCH_SIZE, 1)) + torch.arange(CONTEXT_LENGTH + 1)]
        return windows[:, :-1], windows[:, 1:]

    return draw_batch


class Transformer(torch.nn.Module):
    def __init__(self, width: int = 384) -> None:
        super().__init__()
        self.embedding = torch.nn.Embedding(256, width)
        self.positions = torch.nn.Parameter(0.02 * torch.randn(CONTEXT_LENGTH, width))
        self.layers = torch.nn.ModuleList(
            torch.nn.TransformerEncoderLayer(width, 6, 4 * width, batch_first=True, norm_first=True) for _ in range(4))
        self.fc = torch.nn.Linear(width, 256)

    def forward(self, tokens: torch.Tensor) -> torch.Tensor:
        state = self.embedding(tokens) + self.positions
        for layer in self.layers:
            state = layer(state, torch.nn.Transformer.generate_square_subsequent_mask(CONTEXT_LENGTH), is_causal=True)
        return self.fc(state)


def train_copy(model: torch.nn.Module, draw_batch: Callable[[], Batch], step_count: int,
               create_optimizer: Callable[[torch.nn.Module], torch.optim.Optimizer]) -> torch.nn.Module:
    model = copy.deepcopy(model).train()
    optimizer = create_optimizer(model)
    for _ in range(step_count):
        inputs, labels = draw_batch()
        model.zero_grad()
        torch.nn.functional.cross_entropy(model(inputs).flatten(0, -2), labels.flatten()).backward()
        optimizer.step()
    return model.eval()


def merge_adapter(model: torch.nn.Module, rank: int) -> torch.nn.Module:
    """Adds a random product of the given rank, with 3% of the weights' size, to every matrix."""
    model = copy.deepcopy(model)
    for weight in model.parameters():
        if weight.ndim > 1:
            product = torch.randn(len(weight), rank) @ torch.randn(rank, weight[0].numel())
            weight.data += (0.03 * weight.data.std() / rank**0.5 * product).reshape(weight.shape)
    return model


def create_safetensors_writer(data_type: torch.dtype) -> Writer:
    return lambda model, directory: safetensors.torch.save_file(
        copy.deepcopy(model).to(data_type).state_dict(), directory / "model.safetensors")


def create_onnx_writer(convert: Callable[[np.ndarray], np.ndarray]) -> Writer:
    """The exporter folds batch normalization into the weights. convert is applied to each weight matrix."""
    def write_model(model: torch.nn.Module, directory: pathlib.Path) -> None:
        path = directory / "model.onnx"
        torch.onnx.export(model, (torch.zeros(1, 3, CROP_SIZE, CROP_SIZE),), path, dynamo=False)
        exported = onnx.load(path)
        for tensor in exported.graph.initializer:
            if len(tensor.dims) > 1:
                tensor.CopyFrom(onnx.numpy_helper.from_array(convert(onnx.numpy_helper.to_array(tensor)), tensor.name))
        onnx.save(exported, path)

    return write_model


def quantize_rows(weights: np.ndarray) -> np.ndarray:
    return np.round(127 * weights / abs(weights).max(tuple(range(1, weights.ndim)), keepdims=True)).astype(np.int8)


def write_checkpoint(model: torch.nn.Module, directory: pathlib.Path) -> None:
    torch.save(model.state_dict(), directory / "model.pt")


def write_two_precisions(model: torch.nn.Module, directory: pathlib.Path) -> None:
    write_checkpoint(model, directory)
    WRITERS["f16"](model, directory)


WRITERS: dict[str, Writer] = {
    "f32": write_checkpoint,
    "f16": create_safetensors_writer(torch.float16),
    "bf16": create_safetensors_writer(torch.bfloat16),
    "f32-f16": write_two_precisions,
    "onnx-f32": create_onnx_writer(lambda weights: weights),
    "onnx-f16": create_onnx_writer(lambda weights: weights.astype(np.float16)),
    "onnx-int8": create_onnx_writer(quantize_rows),
}

OPTIMIZERS: dict[str, Callable[[torch.nn.Module], torch.optim.Optimizer]] = {
    "adam4": lambda model: torch.optim.AdamW(model.parameters(), 1e-4),
    "adam5": lambda model: torch.optim.AdamW(model.parameters(), 1e-5),
    "sgd": lambda model: torch.optim.SGD(model.parameters(), 1e-2, momentum=0.9),
    "head": lambda model: torch.optim.AdamW(model.get_submodule("fc").parameters(), 1e-4),
}


def write_pairs(name: str, model: torch.nn.Module, samplers: list[Callable[[], Batch]], updates: dict[str, str]) -> None:
    """updates maps a key of OPTIMIZERS, or "lora", to the keys of WRITERS."""
    base = train_copy(model, samplers[0], 300, lambda model: torch.optim.AdamW(model.parameters(), 5e-4))
    for update, writer_names in updates.items():
        tuned = merge_adapter(base, 8) if update == "lora" else train_copy(base, samplers[1], 60, OPTIMIZERS[update])
        for writer_name in writer_names.split():
            for side, version in ("old", base), ("new", tuned):
                directory = pathlib.Path(sys.argv[1], f"{name}-{update}-{writer_name}", side)
                directory.mkdir(parents=True, exist_ok=True)
                WRITERS[writer_name](version, directory)


def main() -> None:
    torch.manual_seed(1)
    photos = [create_image_sampler(index) for index in range(2)]
    if sys.argv[2] == "tuning":
        write_pairs("resnet", torchvision.models.resnet18(num_classes=64), photos, {
            "adam4": "f16 onnx-int8", "adam5": "f32 f16 f32-f16 onnx-f16", "sgd": "f16",
            "head": "onnx-f32 onnx-f16", "lora": "f32 f16"})
        vision_transformer = torchvision.models.VisionTransformer(CROP_SIZE, 8, 3, 7, 448, 1344, num_classes=64)
        write_pairs("vit", vision_transformer, photos, {"adam4": "f16", "adam5": "f16", "lora": "f16"})
        return
    texts = [create_text_sampler(path) for path in ("pydoc_data/topics.py", "argparse.py")]
    write_pairs("transformer", Transformer(), texts, {"adam4": "f16 bf16", "adam5": "f16 f32 f32-f16", "lora": "f16"})
    write_pairs("regnet", torchvision.models.regnet_x_1_6gf(num_classes=64), photos, {
        "adam4": "f16 onnx-int8", "sgd": "onnx-f16", "head": "onnx-f16"})


main()
