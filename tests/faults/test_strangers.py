"""What a caller or a relay without the secret can do to one link."""

import asyncio
import socket
from contextlib import suppress

import numpy as np
import pytest

from samestep.transport import frames, lobby
from samestep.transport.handshake import Handshake
from samestep.transport.seal import CODE_BYTES, Seal
from samestep.transport.tcp import Endpoint

SECRET = b"secret"


def shake_hands():
    caller, listener = Handshake(SECRET, dialled=True), Handshake(SECRET, dialled=False)
    listener.feed(caller.challenge)
    caller.feed(listener.feed(caller.feed(listener.challenge)))
    return caller.seals(), listener.seals()


def parser(seal):
    made = frames.Parser(str)
    made.seal = seal
    return made


def sealed(seal, *texts):
    return [frames.sealed(frames.encode(text), seal) for text in texts]


def test_sealed_frames_pass_however_they_are_cut():
    (ours, _), (_, theirs) = shake_hands()
    texts, reader = ["one", "", "x" * 5000], parser(theirs)
    stream = b"".join(frames.sealed(frames.encode_compactly(text), ours) for text in texts)
    assert [text for byte in stream for text, _ in reader.feed(bytes([byte]))] == texts


def test_every_flipped_bit_is_refused_without_a_wait_for_more_bytes():
    for bit in range(8 * len(sealed(shake_hands()[0][0], "text")[0])):
        (ours, _), (_, theirs) = shake_hands()
        frame = bytearray(sealed(ours, "text")[0])
        frame[bit // 8] ^= 1 << bit % 8
        with pytest.raises(frames.BadFrame):
            parser(theirs).feed(bytes(frame))


@pytest.mark.parametrize("trick", ["made up", "repeated", "skipped", "sent back", "another link's"])
def test_a_relay_cannot_add_a_frame(trick):
    (ours, _), (answers, theirs) = shake_hands()
    first, _, third = sealed(ours, "first", "second", "third")
    added = {
        "made up": frames.encode("second"),
        "repeated": first,
        "skipped": third,
        "sent back": sealed(answers, "first", "second")[1],
        "another link's": sealed(shake_hands()[0][0], "first", "second")[1],
    }[trick]
    reader = parser(theirs)
    assert reader.feed(first) == [("first", None)]
    with pytest.raises(frames.BadFrame):
        reader.feed(added)


def call(sends, secret=SECRET, **options):
    """What a listener says to a caller that sends those bytes, until it closes the connection."""

    async def main():
        loop, heard = asyncio.get_running_loop(), b""
        endpoint = Endpoint(loop, secret, str, print, print, **options)
        with endpoint.listen("127.0.0.1:0") as server:
            with (
                socket.create_connection(server.getsockname()) as caller,
                suppress(ConnectionError),
            ):
                caller.sendall(sends)
                caller.setblocking(False)
                while more := await asyncio.wait_for(loop.sock_recv(caller, 4096), 60):
                    heard += more
            loop.remove_reader(server.fileno())
        return heard

    return asyncio.run(main())


@pytest.mark.parametrize("count", [0, 16, 47, 48])
def test_nothing_that_a_stranger_hears_depends_on_the_secret(monkeypatch, count):
    monkeypatch.setattr(lobby, "PROOF_S", 0.05)
    monkeypatch.setattr("os.urandom", lambda size: b"c" * size)
    heard = call(b"?" * count)
    assert heard.startswith(b"c" * 16) and heard == call(b"?" * count, b"another secret")


def test_the_time_for_a_proof_does_not_follow_the_machine_time_out(monkeypatch):
    monkeypatch.setattr(lobby, "PROOF_S", 0.05)
    assert len(call(b"", timeout_s=3600)) == 16


def test_a_crowd_that_holds_the_secret_gets_through_a_small_lobby(monkeypatch):
    monkeypatch.setattr(lobby, "_MOST", 2)

    async def main():
        loop, news = asyncio.get_running_loop(), asyncio.Queue()

        def tell(_link, text, *_):
            news.put_nowait(text)

        endpoint = Endpoint(loop, SECRET, str, tell, tell, timeout_s=3600)
        with endpoint.listen("127.0.0.1:0") as server:
            links = [endpoint.dial("{}:{}".format(*server.getsockname())) for _ in range(5)]
            for link in links:
                link.send("hello")
            heard = [await news.get() for _ in links]
            for link in links:
                link.close()
            loop.remove_reader(server.fileno())
        return heard

    with asyncio.Runner() as runner:  # Its clock moves only while it has nothing to do.
        loop, now = runner.get_loop(), [0.0]
        select = loop._selector.select

        def skip(timeout_s):
            if not (events := select(0.1 if timeout_s else 0)):
                now[0] += timeout_s
            return events

        loop.time, loop._selector.select = lambda: now[0], skip
        assert runner.run(main()) == ["hello"] * 5


def test_a_queue_of_payloads_gets_its_codes_only_as_it_leaves(monkeypatch):
    """To make those of a whole state in one turn of the loop would hold up heartbeats."""
    piece, made, code = bytes(range(256)) * 4096, [], Seal.payload_code
    monkeypatch.setattr(Seal, "payload_code", lambda *all: made.append(all[0]) or code(*all))

    async def main():
        loop, heard = asyncio.get_running_loop(), asyncio.Queue()

        def hear(_link, _message, payload):
            heard.put_nowait((payload == piece, made.count(made[0])))

        def place(_message, size):
            return np.empty(size, np.uint8).data

        endpoint = Endpoint(loop, SECRET, str, hear, print, timeout_s=3600, place=place)
        with endpoint.listen("127.0.0.1:0") as server:
            link = endpoint.dial("{}:{}".format(*server.getsockname()))
            for _ in range(200):
                link.send("piece", memoryview(piece))
            sound, coded = zip(*[await heard.get() for _ in range(200)], strict=True)
            assert all(sound) and coded[0] < coded[-1] == 200 and link.queued_bytes == 0

    asyncio.run(asyncio.wait_for(main(), 120))


def test_a_payload_may_hold_a_subtree_from_each_of_hundreds_of_machines():
    """Machines whose zones alternate can add up nothing before it leaves their zone."""
    (ours, _), (_, theirs) = shake_hands()
    reader = frames.Parser(str, lambda _, size: np.empty(size, np.uint8).data)
    reader.seal = theirs
    assert (
        reader.feed(frames.sealed(frames.encode("chunk", 127 << 20), ours) + bytes(CODE_BYTES))
        == []
    )
    assert len(reader.hole) == 127 << 20
