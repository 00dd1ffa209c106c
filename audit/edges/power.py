"""A folder that can lose its power, under a program that has preload/synced.c loaded."""

import os
import shutil
import uuid
from pathlib import Path
from random import Random

SECTOR = 512


class Disk:
    def __init__(self, folder: Path) -> None:
        self.folder, self.synced = folder, folder.with_suffix(".synced")
        folder.mkdir(parents=True, exist_ok=True)
        self.boot()
        self.sync()

    def boot(self) -> None:
        self.folder.with_suffix(".boot").write_text(f"{uuid.uuid4()}\n")

    def until(self, moment: int) -> dict[str, str]:
        return {
            "SYNCED": str(self.synced),
            "BOOT": str(self.folder.with_suffix(".boot")),
            "CUT_AT": str(moment),
        }

    def files(self) -> list[Path]:
        return [file for file in self.folder.iterdir() if file.is_file()]

    def names(self) -> str:
        return "".join(f"{file.stat().st_ino} {file.name}\n" for file in self.files())

    def copy(self, name: str) -> bytes:
        return (self.synced / name).read_bytes() if (self.synced / name).exists() else b""

    def sync(self) -> None:
        shutil.rmtree(self.synced, ignore_errors=True)
        self.synced.mkdir()
        (self.synced / str(self.folder.stat().st_ino)).write_text(self.names())
        for file in self.files():
            os.link(file, self.synced / f"held-{file.stat().st_ino}")
            shutil.copy(file, self.synced / str(file.stat().st_ino))

    def cut_power(self, dice: Random, scrambles: bool = False) -> None:
        """Each sector that was not synced is old or new. If it scrambles, changed bytes may be anything."""
        for file in self.files():
            if not (held := self.synced / f"held-{file.stat().st_ino}").exists():
                os.link(file, held)

        def tear(old: bytes, new: bytes, odds: float) -> bytes:
            if old != new and scrambles and dice.random() < odds / 2:
                return bytes(
                    a if a == b else dice.choice([a, b, dice.randrange(256)])
                    for a, b in zip(old, new, strict=False)
                )
            return new if dice.random() < odds else old

        files = {}
        for line in dice.choice(
            [self.names(), self.copy(str(self.folder.stat().st_ino)).decode()]
        ).splitlines():
            inode, name = line.split()
            old, new, odds = self.copy(inode), self.copy(f"held-{inode}"), dice.choice([0, 0.5, 0.5, 1])
            size = len(new if dice.random() < odds else old)
            if old != new:
                old, new = old.ljust(size, b"\0"), new + old[len(new) :]
                old = b"".join(
                    tear(old[at : at + SECTOR], new[at : at + SECTOR], odds) for at in range(0, size, SECTOR)
                )
            files[name] = self.synced / f"held-{inode}", old[:size]
        for file in self.files():
            file.unlink()
        for name, (held, content) in files.items():
            if (self.folder / name).is_dir():  # That folder had taken its name, and was not synced.
                (self.folder / name).rmdir()
            # It stays the same file, by which a node tells a power cut from a copy.
            os.link(held, self.folder / name)
            held.write_bytes(content)
        self.boot()
        self.sync()
