"""A network namespace of the test's own, in which nftables cuts nodes off from each other.

All nodes share one address. Each runs under a group id of its own, which marks the
connections that it opens; the port shows which node accepted one.
"""

import ctypes
import shutil
import subprocess

CLONE_NEWNET = 0x4000_0000
FIRST_GROUP = 50_000
DOOMED_TTL = 1
CLIENTS = "clients"  # Whatever is not a node. Its connections have no mark.


def enter():
    """Moves this process, still with one thread, to a new namespace. Gives None if it may not."""
    tools = shutil.which("nft") and shutil.which("ip")
    if not tools or ctypes.CDLL(None).unshare(CLONE_NEWNET) != 0:
        return None
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    return _Network()


class _Network:
    def attach(self, addresses):
        """Call it before the nodes start, each under `groups[node]`."""
        self.groups, self._ports = {}, {}
        # Packets are doomed as they leave and dropped on arrival, so the sender learns nothing.
        self._apply(
            "add table inet faults",
            "add chain inet faults marks { type filter hook output priority 0; }",
            "add chain inet faults leaving { type filter hook output priority 1; }",
            "add chain inet faults arriving { type filter hook input priority 0; }",
            "add chain inet faults doomed { type filter hook prerouting priority -300; }",
            f"add rule inet faults doomed ip ttl {DOOMED_TTL} drop",
        )
        for node, ours in addresses.items():
            self.add_node(node, ours)

    def add_node(self, node, addresses):
        group = self.groups[node] = FIRST_GROUP + len(self.groups)
        self._ports[node] = [address.rpartition(":")[2] for address in addresses]
        self._apply(
            f"add rule inet faults marks ct state new meta skgid {group} ct mark set {group}"
        )

    def block(self, senders, receivers, over_bytes=0):
        """Loses what the senders send to the receivers, whichever side connected."""
        # Through a tunnel, only the caller's end of a connection has its mark.
        for callers, callees, rule in (
            (senders, receivers, f"leaving {{}} tcp dport {{}} ip ttl set {DOOMED_TTL}"),
            (receivers, senders, "arriving {} tcp sport {} drop"),
        ):
            marks, ports = self._matches(callers, callees)
            chosen = f"meta length > {over_bytes} {marks}"
            self._apply("add rule inet faults " + rule.format(chosen, ports))

    def refuse(self, callers, callees):
        """Answers what the callers send with a reset, as a firewall may."""
        rule = "add rule inet faults leaving {} tcp dport {} reject with tcp reset"
        self._apply(rule.format(*self._matches(callers, callees)))

    def _matches(self, callers, callees):
        marks = ",".join(str(self.groups.get(node, 0)) for node in callers)
        ports = ",".join(port for node in callees for port in self._ports.get(node, []))
        return f"ct mark {{{marks}}}", f"{{{ports}}}"

    def heal(self):
        self._apply("flush chain inet faults leaving", "flush chain inet faults arriving")

    def _apply(self, *commands):
        subprocess.run(["nft", "-f", "-"], input="\n".join(commands) + "\n", text=True, check=True)
