"""Policies of your own: functions from the cluster's load to proposals.

>>> def keep_host_0_free(load):
...     for node in load.nodes:
...         if node.name == "host-0":
...             for session in node.sessions:
...                 yield tk.policy.move_session(session, "host-1", "host-0 is reserved")
>>> tk.policy.run(client, "reserve", keep_host_0_free)

A policy runs in your process and sees what the built-in ones see. Whatever it proposes goes through the same
protocols as an operator's move, so a bad one costs only time.
"""

import logging
import threading
from collections.abc import Callable, Iterable

from tensorkeel.client import Client
from tensorkeel.errors import Error
from tensorkeel.load import Load, NodeLoad, SessionLoad, ShardLoad
from tensorkeel.proposals import Proposal, move_session, move_shard, split_shard

__all__ = [
    "Load",
    "NodeLoad",
    "Proposal",
    "SessionLoad",
    "ShardLoad",
    "move_session",
    "move_shard",
    "run",
    "split_shard",
]

_log = logging.getLogger(__name__)


def run(
    client: Client,
    name: str,
    policy: Callable[[Load], Iterable[Proposal]],
    *,
    interval: float = 1.1,
    stop: threading.Event | None = None,
) -> None:
    """Shows ``policy`` the load every ``interval`` seconds and proposes its answer, until ``stop`` is set.

    It outlasts faults of the cluster and being turned off. An exception of ``policy`` itself ends it.
    """
    stop = stop or threading.Event()
    while not stop.is_set():
        try:
            if proposals := list(policy(client.observe())):
                client.propose(name, proposals)
        except Error as error:
            _log.warning("the policy %s skips a round: %s", name, error)
        stop.wait(interval)
