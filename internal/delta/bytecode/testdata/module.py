"""Has each kind of constant, and instructions whose names and locations are out of order."""

import math

CONSTANTS = (None, True, ..., -7, 1 << 70, 0.5, 2j, b"bytes", "größe", "two words", ("two words", -7))


class Robot(dict[str, int]):
    def move(self, speed: float, *, limit: float = 1.5) -> object:
        try:
            speed = min(speed, limit) * math.cos(
                self["heading"],
            )
        except KeyError as error:
            print(error.args[1:2])
        if False:
            print(math.tau)
        return super().get("speed", [speed + step for step in range(3) if step in {1, 2, 5}]) or "a long line" * 20 + str(speed) + str(limit) + repr(self)

    def stop(self) -> object:
        return lambda: self.move(0), lambda: self.move(0)
