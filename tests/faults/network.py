"""A cluster in which each process has its own network namespace, so that links can be cut.

The namespaces meet at a bridge in one more. Each is held by a sleeping process and has no name,
so none outlives a test, and the machine's own network is never touched.
"""

import ctypes
import os
import re
import shutil
import subprocess
from contextlib import contextmanager
from itertools import product

import pytest

from .cluster import Cluster

_CLONE_NEWNET = 0x40000000
_libc = ctypes.CDLL(None)


class Network(Cluster):
    def __init__(self, folder, **options):
        tools = all(map(shutil.which, ["ip", "nft", "nsenter", "unshare"]))
        if not tools or subprocess.run(["unshare", "--net", "true"]).returncode:
            pytest.skip("network namespaces need root, iproute2 and nftables")
        self._holders, self._hosts = {}, {}
        super().__init__(folder, **options)

    def address_for(self, name):
        return f"{self.host(name)}:7000"

    def prefix_for(self, name):
        self.host(name)
        return self._enter(name)

    @contextmanager
    def reach(self):
        with open("/proc/thread-self/ns/net") as home:
            with open(f"/proc/{self._holders['bridge'].pid}/ns/net") as bridge:
                assert _libc.setns(bridge.fileno(), _CLONE_NEWNET) == 0
            try:
                yield
            finally:
                assert _libc.setns(home.fileno(), _CLONE_NEWNET) == 0

    def cut(self, senders, receivers, *, one_way=False, verdict="drop", over=0):
        """Packets of `over` bytes and more vanish on arrival, so their sender learns nothing."""
        for sender, receiver in product(senders, receivers):
            rule = f"add rule ip cuts in ip saddr {self._hosts[sender]} ip protocol tcp"
            self._run(receiver, "nft", f"{rule} meta length >= {over} counter {verdict}")
        if not one_way:
            self.cut(receivers, senders, one_way=True, verdict=verdict, over=over)

    def delivered_bytes(self, sender, receiver):
        sockets = self._run(sender, "ss", "-Htni", "dst", self._hosts[receiver])
        return sum(map(int, re.findall(r"bytes_acked:(\d+)", sockets)))

    def heal(self):
        """Checks that the cuts did stop some packet."""
        rules = "".join(self._run(name, "nft", "list ruleset") for name in self._hosts)
        assert rules.count("counter packets") > rules.count("counter packets 0 ")
        for name in self._hosts:
            self._run(name, "nft", "flush chain ip cuts in")

    def host(self, name):
        if not self._holders:
            self._make_namespace("bridge")
            self._ip("bridge", "link add hub up type bridge", "addr add 10.0.0.254/24 dev hub")
        if name not in self._hosts:
            number, pid = len(self._hosts) + 1, self._make_namespace(name)
            self._hosts[name] = host = f"10.0.0.{number}"
            cable = f"link add v{number} up master hub type veth peer name eth0 netns {pid}"
            self._ip("bridge", cable)
            # A container's bridge comes first on many machines, and leads nowhere.
            self._ip(name, "link add docker0 up type bridge", "addr add 172.17.0.1/16 dev docker0")
            self._ip(name, "link set lo up", "link set eth0 up", f"addr add {host}/24 dev eth0")
            chain = "add chain ip cuts in { type filter hook input priority 0; }"
            self._run(name, "nft", f"add table ip cuts; {chain}")
        return self._hosts[name]

    def _make_namespace(self, name):
        holder = subprocess.Popen(["unshare", "--net", "cat"], stdin=subprocess.PIPE)
        self._holders[name] = holder
        self.cleanup.callback(holder.communicate)
        own = os.readlink("/proc/thread-self/ns/net")
        self.until(lambda: os.readlink(f"/proc/{holder.pid}/ns/net") != own)
        return holder.pid

    def _enter(self, name):
        return ["nsenter", f"--net=/proc/{self._holders[name].pid}/ns/net"]

    def _run(self, name, *command):
        return subprocess.check_output([*self._enter(name), *command], text=True)

    def _ip(self, name, *commands):
        for command in commands:
            self._run(name, "ip", *command.split())
