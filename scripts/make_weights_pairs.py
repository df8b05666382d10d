"""Writes the model weight pairs of make-delta-pairs.sh. Usage: PAIRS_DIRECTORY tuning|heldout."""
import json
import pathlib
import struct
import sys
from collections.abc import Callable, Iterable

import numpy as np

CONTEXT_LENGTH = 8
BATCH_SIZE = 64


def convert_to_bf16(values: np.ndarray) -> np.ndarray:
    bits = values.view(np.uint32)
    return ((bits + 0x7FFF + ((bits >> 16) & 1)) >> 16).astype(np.uint16)


CONVERSIONS: dict[str, Callable[[np.ndarray], np.ndarray]] = {
    "F32": lambda values: values, "F16": lambda values: values.astype(np.float16), "BF16": convert_to_bf16}


def write_models(pairs_directory: pathlib.Path, scope: str, side: str, tensors: Iterable[np.ndarray]) -> None:
    """Writes tensors as one safetensors file for each data type."""
    for data_type, convert in CONVERSIONS.items():
        header, content = {}, b""
        for index, tensor in enumerate(tensors):
            start = len(content)
            content += convert(tensor).tobytes()
            header[f"layer.{index}"] = {"dtype": data_type, "shape": tensor.shape, "data_offsets": [start, len(content)]}
        header_bytes = json.dumps(header).encode()
        directory = pairs_directory / f"weights-{data_type.lower()}-{scope}" / side
        directory.mkdir(parents=True, exist_ok=True)
        (directory / "model.safetensors").write_bytes(struct.pack("<Q", len(header_bytes)) + header_bytes + content)


def write_gaussian_pairs(pairs_directory: pathlib.Path, generator: np.random.Generator) -> None:
    """16 layers of 524,288 weights from N(0, 0.02); the new side adds N(0, 0.0002) to all layers, or to the last 2."""
    base = generator.normal(0, 0.02, (16, 524288)).astype(np.float32)
    tuned = base + generator.normal(0, 0.0002, base.shape).astype(np.float32)
    for scope, new in (("all", tuned), ("last", np.concatenate([base[:14], tuned[14:]]))):
        write_models(pairs_directory, scope, "old", base)
        write_models(pairs_directory, scope, "new", new)


def train_model(weights: list[np.ndarray], source: bytes, step_count: int, learning_rate: float, generator: np.random.Generator) -> None:
    """Trains a ReLU network in place, with Adam, to predict the next byte of source."""
    text = np.frombuffer(source, np.uint8)
    moments = [(np.zeros_like(weight), np.zeros_like(weight)) for weight in weights]
    for step in range(1, step_count + 1):
        offsets = generator.integers(0, len(text) - CONTEXT_LENGTH, BATCH_SIZE)
        one_hot = np.eye(256, dtype=np.float32)[text[offsets[:, None] + np.arange(CONTEXT_LENGTH + 1)]]
        activations = [one_hot[:, :-1].reshape(BATCH_SIZE, -1) - np.float32(1 / 256)]
        for weight in weights[:-1]:
            activations.append(np.maximum(activations[-1] @ weight, 0))
        logits = activations[-1] @ weights[-1]
        probabilities = np.exp(logits - logits.max(1, keepdims=True))
        error = (probabilities / probabilities.sum(1, keepdims=True) - one_hot[:, -1]) / BATCH_SIZE
        for weight, activation, (mean, variance) in reversed(list(zip(weights, activations, moments))):
            gradient = activation.T @ error
            error = (error @ weight.T) * (activation > 0)
            mean += 0.1 * (gradient - mean)
            variance += 0.001 * (gradient * gradient - variance)
            update = mean / (1 - 0.9**step) / (np.sqrt(variance / (1 - 0.999**step)) + 1e-8)
            weight -= learning_rate * (update + 0.01 * weight)


def write_trained_pairs(pairs_directory: pathlib.Path, generator: np.random.Generator) -> None:
    """Trains 4.5 million weights on English text, then fine-tunes all of them on Python source."""
    sizes = [256 * CONTEXT_LENGTH, 1024, 1024, 1024, 256]
    weights = [generator.normal(0, (2 / rows) ** 0.5, (rows, columns)).astype(np.float32) for rows, columns in zip(sizes, sizes[1:])]
    library_directory = pathlib.Path(struct.__file__).parent
    train_model(weights, (library_directory / "pydoc_data/topics.py").read_bytes(), 500, 3e-4, generator)
    write_models(pairs_directory, "finetuned", "old", weights)
    train_model(weights, (library_directory / "argparse.py").read_bytes(), 100, 1e-5, generator)
    write_models(pairs_directory, "finetuned", "new", weights)


write_pairs = {"tuning": write_gaussian_pairs, "heldout": write_trained_pairs}[sys.argv[2]]
write_pairs(pathlib.Path(sys.argv[1]), np.random.default_rng(1))
