"""A disk that loses unflushed blocks."""

import contextlib
import os
import random
import socket
import struct
import threading
from pathlib import Path
from typing import BinaryIO

from common import BLOCK_SIZE


class VolatileDisk:
    """An NBD server for one file. Writes are durable only after a flush request."""

    def __init__(self, image_path: Path, socket_path: Path, ignores_flushes: bool) -> None:
        self.descriptor = os.open(image_path, os.O_RDWR)
        self.socket_path, self.ignores_flushes = socket_path, ignores_flushes
        self.listener = socket.create_server(str(socket_path), family=socket.AF_UNIX)
        self.block_history: dict[int, list[bytes]] = {}  # Block index: its contents since the last flush, oldest first.
        self.flush_count = 0
        self.cut_flush_count: int | None = None
        self.is_cut = threading.Event()
        self.thread = threading.Thread()

    def start_server(self) -> None:
        self.is_cut.clear()
        self.cut_flush_count = None
        self.thread = threading.Thread(target=self.serve_connection, daemon=True)
        self.thread.start()

    def serve_connection(self) -> None:
        connection, _ = self.listener.accept()
        with connection, connection.makefile("rb") as reader, contextlib.suppress(ConnectionError, struct.error):
            self.negotiate_export(connection, reader)
            while True:
                _, _, command, handle, offset, length = struct.unpack(">IHHQQI", reader.read(28))
                data = reader.read(length) if command == 1 else b""
                if command == 3:
                    self.flush_blocks()
                if self.is_cut.is_set():
                    continue  # No request is applied or acknowledged after the cut.
                if command == 1 and len(data) == length:
                    self.write_blocks(offset, data)
                payload = os.pread(self.descriptor, length, offset) if command == 0 else b""
                connection.sendall(struct.pack(">IIQ", 0x67446698, 0, handle) + payload)

    def negotiate_export(self, connection: socket.socket, reader: BinaryIO) -> None:
        option_go, reply_ack, reply_info, reply_unsupported, has_flags_and_flush = 7, 1, 3, 0x80000001, 5
        connection.sendall(b"NBDMAGICIHAVEOPT" + struct.pack(">H", 1))
        reader.read(4)
        while True:
            _, option, length = struct.unpack(">QII", reader.read(16))
            reader.read(length)
            export = struct.pack(">HQH", 0, os.fstat(self.descriptor).st_size, has_flags_and_flush)
            replies = [(reply_info, export), (reply_ack, b"")] if option == option_go else [(reply_unsupported, b"")]
            for reply_type, data in replies:
                connection.sendall(struct.pack(">QIII", 0x3E889045565A9, option, reply_type, len(data)) + data)
            if option == option_go:
                return

    def write_blocks(self, offset: int, data: bytes) -> None:
        indexes = range(offset // BLOCK_SIZE, (offset + len(data) - 1) // BLOCK_SIZE + 1)
        for index in indexes:
            self.block_history.setdefault(index, []).append(os.pread(self.descriptor, BLOCK_SIZE, index * BLOCK_SIZE))
        os.pwrite(self.descriptor, data, offset)

    def flush_blocks(self) -> None:
        self.flush_count += 1
        if self.flush_count == self.cut_flush_count:
            self.is_cut.set()
        if not self.is_cut.is_set() and not self.ignores_flushes:
            self.block_history.clear()

    def drop_unflushed_blocks(self, generator: random.Random) -> int:
        """Revert all, half or a tenth of the unflushed blocks, after QEMU has exited. Return how many were reverted."""
        self.thread.join()
        probability, dropped_count = generator.choice([1.0, 0.5, 0.5, 0.1]), 0
        for index, contents in self.block_history.items():
            if generator.random() < probability:
                content = contents[0] if probability == 1.0 else generator.choice(contents)
                os.pwrite(self.descriptor, content, index * BLOCK_SIZE)
                dropped_count += 1
        self.block_history.clear()
        return dropped_count
