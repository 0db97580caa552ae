"""A private network with one namespace for each machine, and the links between them to cut.

Everything lives inside the namespaces that `isolate` makes, so no packet, process or file in
/dev/shm outlives the check, however it ends.
"""

import os
import subprocess
import sys

_INSIDE = "PROMISES_ISOLATED"


def isolate(module):
    """Runs `module` again in new user, process, network and mount namespaces, if not there yet."""
    if not os.environ.get(_INSIDE):
        unshare = ["unshare", "-Urnpf", "--kill-child", "--mount-proc"]
        init = ["sh", "-c", '"$@"; exit $?', "init"]  # Process 1 has to reap orphans.
        command = [*unshare, *init, sys.executable, "-u", "-m", module, *sys.argv[1:]]
        os.execvpe("unshare", command, os.environ | {_INSIDE: "1"})
    subprocess.run(["mount", "-t", "tmpfs", "promises", "/dev/shm"], check=True)
    _ip(
        "link set lo up",
        "link add name hub type bridge",
        "address add 192.168.143.254/24 dev hub",
        "link set hub up",
    )


class Host:
    def __init__(self, number):
        self.address = f"192.168.143.{number}"
        self._holder = subprocess.Popen(
            ["unshare", "-n", "sh", "-c", "echo; exec sleep infinity"], stdout=subprocess.PIPE
        )
        self._holder.stdout.readline()
        self.prefix = ["nsenter", "-n", "-t", str(self._holder.pid)]
        _ip(
            f"link add name port{number} type veth peer name eth0 netns {self._holder.pid}",
            f"link set port{number} master hub up",
        )
        _ip(
            "link set lo up",
            f"address add {self.address}/24 dev eth0",
            "link set eth0 up",
            prefix=self.prefix,
        )

    def block(self, table, senders, verdict):
        """Applies an nftables verdict to what arrives from `senders`, until `unblock`."""
        rules = "".join(f"ip saddr {s.address} meta l4proto tcp {verdict}; " for s in senders)
        chain = f"chain input {{ type filter hook input priority 0; {rules}}}"
        self._nft(f"table ip {table} {{\n{chain}\n}}")

    def unblock(self, table):
        self._nft(f"delete table ip {table}")

    def cap(self, mbit_s):
        limit = f"tc qdisc replace dev eth0 root tbf rate {mbit_s}mbit burst 1mb limit 16mb"
        subprocess.run([*self.prefix, *limit.split()], check=True)

    def _nft(self, script):
        subprocess.run([*self.prefix, "nft", "-f", "-"], input=script, text=True, check=True)


def _ip(*commands, prefix=()):
    subprocess.run([*prefix, "ip", "-batch", "-"], input="\n".join(commands), text=True, check=True)
