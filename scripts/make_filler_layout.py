#!/usr/bin/env python3
"""Copies images of an OCI layout, with compressible filler in place of the file contents of their first layers.

Paths, sizes and metadata stay, so an update that changes only later layers costs a robot the same work.
The copy of the 12 GB corpus has under 600 MB, and is quick to distribute to many machines.
"""
import argparse
import concurrent.futures
import gzip
import hashlib
import io
import json
import pathlib
import shutil
import tarfile
from typing import IO, Any, cast

REFERENCE_ANNOTATION = "org.opencontainers.image.ref.name"


def get_blob_path(layout: pathlib.Path, descriptor: dict[str, Any]) -> pathlib.Path:
    return layout / "blobs" / descriptor["digest"].replace(":", "/")


def write_blob(layout: pathlib.Path, descriptor: dict[str, Any], content: bytes) -> dict[str, Any]:
    """Returns descriptor with the digest and size of content."""
    written = descriptor | {"digest": "sha256:" + hashlib.sha256(content).hexdigest(), "size": len(content)}
    get_blob_path(layout, written).write_bytes(content)
    return written


def replace_layer(source: pathlib.Path, target: pathlib.Path, descriptor: dict[str, Any]) -> tuple[dict[str, Any], str]:
    """Returns the descriptor and the diff ID of the layer with filler."""
    compressed = io.BytesIO()
    with tarfile.open(get_blob_path(source, descriptor), "r|gz") as original, gzip.GzipFile(fileobj=compressed, mode="wb", compresslevel=4, mtime=0) as stream:
        with tarfile.open(fileobj=cast(IO[bytes], stream), mode="w|", format=tarfile.PAX_FORMAT, bufsize=1 << 20) as copy:
            for member in original:
                pattern = hashlib.sha256(member.name.encode(errors="surrogateescape")).digest()
                copy.addfile(member, io.BytesIO(pattern * (member.size // len(pattern) + 1)) if member.isfile() else None)
    compressed.seek(0)
    with gzip.GzipFile(fileobj=compressed) as stream:
        diff_id = "sha256:" + hashlib.file_digest(stream, "sha256").hexdigest()
    return write_blob(target, descriptor, compressed.getvalue()), diff_id


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("source", type=pathlib.Path)
    parser.add_argument("target", type=pathlib.Path)
    parser.add_argument("layer_count", type=int, help="number of first layers to replace, which all tags must share")
    parser.add_argument("tags", nargs="+")
    arguments = parser.parse_args()
    source, target = arguments.source, arguments.target
    (target / "blobs" / "sha256").mkdir(parents=True)
    shutil.copy(source / "oci-layout", target)
    index = json.loads((source / "index.json").read_bytes())
    descriptors = {descriptor["annotations"][REFERENCE_ANNOTATION]: descriptor for descriptor in index["manifests"]}
    manifests = {tag: json.loads(get_blob_path(source, descriptors[tag]).read_bytes()) for tag in arguments.tags}
    shared_layers = manifests[arguments.tags[0]]["layers"][:arguments.layer_count]
    if any(manifest["layers"][:arguments.layer_count] != shared_layers for manifest in manifests.values()):
        parser.error(f"the tags do not share their first {arguments.layer_count} layers")

    with concurrent.futures.ProcessPoolExecutor() as executor:
        replaced = [future.result() for future in [executor.submit(replace_layer, source, target, layer) for layer in shared_layers]]
    index["manifests"] = []
    for tag, manifest in manifests.items():
        for layer in manifest["layers"][arguments.layer_count:]:
            shutil.copyfile(get_blob_path(source, layer), get_blob_path(target, layer))
        config = json.loads(get_blob_path(source, manifest["config"]).read_bytes())
        for position, (layer, diff_id) in enumerate(replaced):
            manifest["layers"][position], config["rootfs"]["diff_ids"][position] = layer, diff_id
        manifest["config"] = write_blob(target, manifest["config"], json.dumps(config).encode())
        index["manifests"].append(write_blob(target, descriptors[tag], json.dumps(manifest).encode()))
    (target / "index.json").write_text(json.dumps(index))


if __name__ == "__main__":
    main()
