"""What clients sent, and what they got back."""

import dataclasses

from network import Json


@dataclasses.dataclass
class Copy:
    """One relay's copy of a campaign. The times are those at which the client knew."""

    offered: float | None = None
    confirmed: float | None = None
    saved: float | None = None
    epoch: int = 0
    # Its relay lost its disk before the client had seen it saved, so nothing is owed.
    forfeit: bool = False


@dataclasses.dataclass
class Campaign:
    fingerprint: str
    copies: dict[int, Copy]


@dataclasses.dataclass
class Answer:
    """A batch of lookups, or one tally. It is `final` if it was asked for after all had healed and settled."""

    node: int
    sent: float
    back: float
    code: int
    page: Json
    about: list[str]
    final: bool = False


@dataclasses.dataclass
class Record:
    start: float
    epoch_s: float
    need: int
    windowed: bool
    campaigns: dict[str, Campaign] = dataclasses.field(default_factory=dict)
    lookups: list[Answer] = dataclasses.field(default_factory=list)
    tallies: list[Answer] = dataclasses.field(default_factory=list)
    posts: list[int] = dataclasses.field(default_factory=list)
    # Each node's ids in the rosters, which tallies use.
    node_of: dict[int, int] = dataclasses.field(default_factory=dict)
    # A node, and from when until when it had lost most of its neighbours.
    isolated: list[tuple[int, float, float]] = dataclasses.field(default_factory=list)
    # While half of the members or more were out, no listing fell due.
    outages: list[tuple[float, float]] = dataclasses.field(default_factory=list)
    # The highest count of each campaign after one further copy.
    again: dict[str, int] = dataclasses.field(default_factory=dict)
    # The tally of each sampled digest whose Pyzor check one node confirmed, or None if that was stale.
    checks: dict[str, int | None] = dataclasses.field(default_factory=dict)
    # When each node began to run the program under test, if an earlier release founded the network.
    upgraded: dict[int, float] = dataclasses.field(default_factory=dict)
    # Their claims stay in tallies, but list nothing once their keys have retired.
    left: list[int] = dataclasses.field(default_factory=list)
    died: list[str] = dataclasses.field(default_factory=list)
