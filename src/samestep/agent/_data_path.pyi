from typing import Any, NewType, NoReturn

from numpy.typing import NDArray

from samestep.transport._cipher import Cipher

Engine = NewType("Engine", object)
Sender = NewType("Sender", object)

def new_engine(bell: int, threads: int, room: int, /) -> Engine:
    """`bell` is an eventfd, which is readable while there is `news`. No thread is started.

    Chunks that come before their reduction may take `room` bytes. The rest wait in their sockets.
    """

def serve(engine: Engine, thread: int = ..., /) -> NoReturn:
    """Gives the calling thread for good: to that thread's sockets, or else to sums alone."""

def new_sender(engine: Engine, thread: int, number: int, /) -> Sender:
    """It keeps what it is given until it is connected. `news` names it by `number`."""

def connect_sender(sender: Sender, cipher: Cipher, socket: int, /) -> None:
    """Takes over the cipher and the descriptor."""

def close_sender(sender: Sender, /) -> None:
    """Drops all that it has yet to send, and all that it is given later."""

def add_receiver(engine: Engine, thread: int, cipher: Cipher, socket: int, peer: int, /) -> None:
    """Takes over the cipher and the descriptor of a connection from the agent with id `peer`."""

def start(
    engine: Engine,
    owner: object,
    names: tuple[int, int, int, int],
    settings: tuple[int, int, int, int, int],
    tables: tuple[int, NDArray[Any], NDArray[Any], NDArray[Any], NDArray[Any]],
    own: list[NDArray[Any]],
    result: NDArray[Any],
    heard_at: NDArray[Any],
    senders: list[Sender | None],
    compresses: bool,
    readers: int,  # When so many chunks have read the contributions, the news says so. 0 is never.
    /,
) -> None:
    """Starts a reduction. `names` are its view, its step, its key and this machine's place.

    `owner` must refer to every other argument. The engine holds it until the reduction has been
    cancelled, no thread uses it any more, and `news` has been called.
    """

def cancel(engine: Engine, owner: object, /) -> None:
    """Returns at once. Every reduction is cancelled in the end, even one that is done."""

def move_to(engine: Engine, view: int, step: int, /) -> None:
    """Drops the chunks of older attempts, now and whenever they come."""

def news(engine: Engine, /) -> list[tuple[int, Any, int, int, int]]:
    """What has happened: its kind, a reduction's owner or None, two numbers, and a peer."""

def moves(engine: Engine, /) -> int:
    """A count that rises whenever a chunk is computed, or some of its bytes are received."""
