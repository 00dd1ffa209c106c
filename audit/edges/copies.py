"""P56. A copy of a request that waits gets no second receipt. From outside, a request that has waited looks
like one that was read late, whose copy is rightly answered too. So this makes each case on purpose."""

import itertools
import signal
import socket
import time

from valley import PORT, Valley, reading

POST, ECHO_DELTA, UNAUTHORIZED, PROOF = 2, 252 - 11, 0x81, b"\xff\x02"
ids = itertools.count(1)


def request(path: bytes, is_confirmable: bool, echo: bytes, entry: bytes) -> bytes:
    head = bytes([0x40 if is_confirmable else 0x50, POST]) + next(ids).to_bytes(2, "big") + b"\xb1" + path
    option = bytes([0xD0 | len(echo), ECHO_DELTA - 13]) + echo if echo else b""
    return head + option + b"\xff" + entry


def receipts(radio: socket.socket, asked: bytes) -> int:
    """Counts them until nothing has come for a while."""
    count = 0
    try:
        while reply := radio.recv(2048):
            count += reply[2:4] == asked[2:4] and PROOF in reply[:24]
    except TimeoutError:
        pass
    return count


with Valley(1) as valley, socket.socket(type=socket.SOCK_DGRAM) as radio:
    config = valley.dir / "node-0/node.toml"
    config.write_text(f'coap = "127.0.0.1:{PORT + 9}"\n' + config.read_text())
    valley.up()
    radio.connect(("127.0.0.1", PORT + 9))
    radio.settimeout(2)
    valley.save([reading(0, 1, 0, (1, 0, 1))])
    radio.send(request(b"r", True, b"", valley.sign(reading(0, 1, 0, (1, 0, 1)))))
    challenge = radio.recv(2048)
    assert challenge[1] == UNAUTHORIZED, challenge
    echo = challenge[6 : 6 + (challenge[4] & 15)]

    for number, (path, is_confirmable) in enumerate(itertools.product((b"r", b"w") * 3, (True, False)), 2):
        entry = valley.sign(reading(0, number, 0, (1, 0, 1)))
        for paused in ([1, 2], [0]):  # without a quorum, and then with the entry logged
            valley.ready(0, 1, 2, 3)
            for node in paused:
                valley.nodes[node].send_signal(signal.SIGSTOP)
            asked = request(path, is_confirmable, echo, entry)
            radio.send(asked)
            radio.send(asked)
            time.sleep(1.6 if paused == [0] else 0.1 * number)
            for node in paused:
                valley.nodes[node].send_signal(signal.SIGCONT)
            count = receipts(radio, asked)
            if paused == [0]:
                valley.need(count >= 1, f"read late, {count} receipts", f"at /{path.decode()}")
            else:
                valley.need(count <= 1, f"waited, {count} receipts", f"at /{path.decode()}")
    valley.need("waited, 1 receipts" in valley.cases, "has-cases", "no request that waited got a receipt")
