"""What a caller or a relay without the secret can do to one link."""

import asyncio
import socket
from contextlib import suppress

import numpy as np
import pytest
from nacl import bindings

from samestep.core.reduce.arithmetic import checksum
from samestep.transport import _cipher, cipher, frames, handshake, lobby, tcp
from samestep.transport.handshake import Handshake
from samestep.transport.tcp import Endpoint, RedialingLink

from .records import FORGED, SENT, flipped, forged, sealed

SECRET = b"secret"
KEY = bytes(range(16))


def shake_hands():
    caller, listener = Handshake(SECRET, dialled=True), Handshake(SECRET, dialled=False)
    listener.feed(caller.challenge)
    caller.feed(listener.feed(caller.feed(listener.challenge)))
    return caller.ciphers(), listener.ciphers()


def place(_message, size):
    return np.empty(size, np.uint8).data


def parser(receiving):
    made = frames.Parser(str, place)
    made.cipher = receiving
    return made


def frames_of(sending, *texts):
    return [sealed(sending, frames.encode(text)) for text in texts]


def test_a_record_is_the_librarys_with_its_number_as_the_nonce():
    sending = cipher.sending(KEY)
    for number, plain in enumerate([b"", b"same", b"same", bytes(100_001)] * 70):
        nonce = number.to_bytes(16, "little")
        expected = bindings.crypto_aead_aegis128l_encrypt(plain, None, nonce, KEY)
        assert _cipher.seal(sending, plain) == expected


def test_no_two_connections_or_directions_share_a_key():
    firsts = {_cipher.seal(ours, b"text") for _ in range(10) for ours, _ in shake_hands()}
    assert len(firsts) == 20


def test_a_handshake_gives_its_keys_only_once():
    caller = Handshake(SECRET, dialled=True)
    caller.feed(Handshake(SECRET, dialled=False).challenge)
    caller.ciphers()
    with pytest.raises(RuntimeError):
        caller.ciphers()


def test_the_secret_and_a_capture_give_no_key():
    caller, listener = Handshake(SECRET, dialled=True), Handshake(SECRET, dialled=False)
    proof = caller.feed(listener.challenge)
    thief = Handshake(SECRET, dialled=False)
    thief.challenge = listener.challenge
    thief.feed(caller.challenge)
    with pytest.raises(frames.BadFrame):  # So a capture confirms no guess either.
        thief.feed(proof)
    with pytest.raises(frames.BadFrame):
        parser(thief.ciphers()[1]).feed(*frames_of(caller.ciphers()[0], "text"))


def test_a_relay_can_change_no_bit_of_a_challenge_nor_repeat_a_proof():
    for at, bit in np.ndindex(48, 8):
        caller, listener = Handshake(SECRET, dialled=True), Handshake(SECRET, dialled=False)
        with pytest.raises(frames.BadFrame):
            listener.feed(flipped(caller.challenge, at, bit))
            listener.feed(proof := caller.feed(listener.challenge))
    later = Handshake(SECRET, dialled=False)
    later.feed(caller.challenge)
    with pytest.raises(frames.BadFrame, match="different secret"):
        later.feed(proof)
    with pytest.raises(frames.BadFrame, match="hides nothing"):
        Handshake(SECRET, dialled=False).feed(caller.challenge[:16] + bytes(32))


def test_sealed_frames_pass_however_they_are_cut():
    (ours, _), (_, theirs) = shake_hands()
    texts, reader = ["one", "", "x" * 5000], parser(theirs)
    stream = b"".join(sealed(ours, frames.encode_compactly(text)) for text in texts)
    assert [text for byte in stream for text, _ in reader.feed(bytes([byte]))] == texts


def test_every_flipped_bit_is_refused_without_a_wait_for_more_bytes():
    ours = cipher.sending(KEY)
    frame = sealed(ours, frames.encode("text", 7)) + _cipher.seal(ours, b"payload")
    assert parser(cipher.receiving(KEY)).feed(frame) == [("text", b"payload")]
    for at, bit in np.ndindex(len(frame), 8):
        with pytest.raises(frames.BadFrame, match=frames.DAMAGED):
            parser(cipher.receiving(KEY)).feed(flipped(frame, at, bit))


def test_a_forged_payload_is_refused_though_its_checksum_is_right():
    assert checksum(SENT) == checksum(FORGED)
    ours, reader = cipher.sending(KEY), parser(cipher.receiving(KEY))
    frame = sealed(ours, frames.encode("vector", 16)) + forged(_cipher.seal(ours, SENT.tobytes()))
    with pytest.raises(frames.BadFrame, match=frames.DAMAGED):
        reader.feed(frame)
    assert not _cipher.open_into(reader.cipher, bytearray(4), _cipher.seal(ours, b"next"))


@pytest.mark.parametrize("trick", ["made up", "repeated", "skipped", "sent back", "another link's"])
def test_a_relay_cannot_add_a_frame(trick):
    (ours, _), (answers, theirs) = shake_hands()
    first, second, third = frames_of(ours, "first", "second", "third")
    added = {
        "made up": frames.encode("second").ljust(len(second)),
        "repeated": first,
        "skipped": third,
        "sent back": frames_of(answers, "first", "second")[1],
        "another link's": frames_of(shake_hands()[0][0], "first", "second")[1],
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


@pytest.mark.parametrize("count", [0, 16, 47, 48, 79, 80])
def test_nothing_that_a_stranger_hears_depends_on_the_secret(monkeypatch, count):
    sends = (Handshake(b"", dialled=True).challenge + b"?" * 32)[:count]
    monkeypatch.setattr(lobby, "PROOF_S", 0.05)
    monkeypatch.setattr("os.urandom", lambda size: b"c" * size)
    heard = call(sends)
    assert heard.startswith(Handshake(b"", dialled=False).challenge)
    assert heard == call(sends, b"another secret")


@pytest.mark.parametrize("dialled", [False, True])
@pytest.mark.parametrize(
    ("opening", "words"),
    [
        (b"samestep wire999", f"its protocol is 999, not {handshake.PROTOCOL}"),
        (b"16 random bytes.", "0.4.0 or earlier"),
        (bytes(1400), None),  # This only tests the way.
    ],
    ids=["later", "earlier", "a full packet"],
)
def test_another_version_is_turned_away_with_one_warning(caplog, dialled, opening, words):
    """It hears this end's protocol, so that it can say why too."""
    tcp._warn_once.cache_clear()

    async def main():
        loop, reasons = asyncio.get_running_loop(), asyncio.Queue()
        endpoint = Endpoint(loop, SECRET, str, print, lambda _, why: reasons.put_nowait(why))

        with (
            endpoint.listen("127.0.0.1:0") as ours,
            socket.create_server(("127.0.0.1", 0)) as theirs,
        ):
            for _ in range(3):
                if dialled:
                    endpoint.dial("{}:{}".format(*theirs.getsockname()))
                peer = (
                    theirs.accept()[0] if dialled else socket.create_connection(ours.getsockname())
                )
                with peer:
                    peer.sendall(opening)
                    assert (words or "tested the way") in await reasons.get()
                    assert peer.recv(16) == b"samestep wire%03d" % handshake.PROTOCOL
            loop.remove_reader(ours.fileno())

    asyncio.run(asyncio.wait_for(main(), 120))
    assert [words in each for each in caplog.messages] == ([True] if words else [])


def test_a_connection_whose_key_is_used_up_gives_way_to_a_new_one(monkeypatch):
    monkeypatch.setattr(cipher, "MOST_RECORDS", 4)

    async def main():
        loop, heard = asyncio.get_running_loop(), asyncio.Queue()
        endpoint = Endpoint(loop, SECRET, str, lambda _, text, __: heard.put_nowait(text), print)
        with endpoint.listen("127.0.0.1:0") as server:
            address = "{}:{}".format(*server.getsockname())
            link = RedialingLink(loop, address, SECRET, str, print, hello=lambda: "hello")
            for text, following in ("hello", "second"), ("second", "third"), ("hello", ""):
                assert await heard.get() == text
                link.send(following)
            assert "key can seal nothing more" in link.problem
            link.close()
            loop.remove_reader(server.fileno())

    asyncio.run(asyncio.wait_for(main(), 120))


def test_the_time_for_a_proof_does_not_follow_the_machine_time_out(monkeypatch):
    monkeypatch.setattr(lobby, "PROOF_S", 0.05)
    assert len(call(b"", timeout_s=3600)) == 48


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


def test_a_queue_of_payloads_is_sealed_only_as_it_leaves(monkeypatch):
    """To seal a whole state in one turn of the loop would hold up heartbeats."""
    piece, made, seal = bytes(range(256)) * 4096, [], _cipher.seal
    monkeypatch.setattr(_cipher, "seal", lambda *all: made.append(len(all[1])) or seal(*all))

    async def main():
        loop, heard = asyncio.get_running_loop(), asyncio.Queue()

        def hear(_link, _message, payload):
            heard.put_nowait((payload == piece, made.count(len(piece))))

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
    reader = parser(theirs)
    assert reader.feed(sealed(ours, frames.encode("chunk", 127 << 20))) == []
    assert len(reader.hole) == (127 << 20) + _cipher.TAG_BYTES
