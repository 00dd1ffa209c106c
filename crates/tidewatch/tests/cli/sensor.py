"""A Modbus TCP sensor with the unit id 7. Each line of its input sets its holding and input registers."""

import sys
from threading import Thread

from pymodbus import datastore, server  # type: ignore[import-not-found,unused-ignore]

holding, inputs = (datastore.ModbusSequentialDataBlock(0, [0] * 4) for _ in range(2))


def take(line: str) -> None:
    for block, words in zip((holding, inputs), line.split("/"), strict=True):
        block.setValues(0, [int(word, 0) for word in words.split()])


def listen() -> None:
    for line in sys.stdin:
        take(line)


take(sys.stdin.readline())
Thread(target=listen, daemon=True).start()
unit = datastore.ModbusSlaveContext(hr=holding, ir=inputs, zero_mode=True)
context = datastore.ModbusServerContext({7: unit}, single=False)
server.StartTcpServer(context=context, address=("127.0.0.1", int(sys.argv[1])), allow_reuse_address=True)
