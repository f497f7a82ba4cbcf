"""What the faults of a run excuse, by the assumptions of docs/reference/results.md."""

from .record import of_role

DEADLINE_WINDOWS = 2
RECOVERY_WINDOWS = 5  # From the end of an outage until results are on time again.
MAX_FAILED_STREAM_NODES = 2
SWITCH_RECOVERY_WINDOWS = 2  # To reconnect, and to load the plans that it missed.
LOOKBACK_WINDOWS = 1  # Of the stock queries.
MARGIN_SECONDS = 0.25  # Clocks may differ by this much.


class Assumptions:
    def __init__(self, faults, nodes, window_seconds, zones=()):
        self._zones = zones
        self._faults = faults
        self._nodes = nodes
        self._window_seconds = window_seconds
        self.outages = self._spans(self._is_outage, lambda fault: fault.ready)
        # A member that is only cut off may still reach another, so cuts prove nothing here.
        self._surely_without_quorum = self._spans(
            self._lacks_quorum, lambda fault: fault.start if fault.kind == "cut" else fault.end
        )

    def _spans(self, holds, end_of):
        """The stretches of time in which `holds` is true of the nodes that are down."""
        times = sorted({time for fault in self._faults for time in (fault.start, end_of(fault))})
        spans = []
        for start, end in zip(times, times[1:], strict=False):
            down = {n for f in self._faults if f.start <= start < end_of(f) for n in f.nodes}
            if holds(down):
                spans.append((start, end))
        return spans

    def _count(self, down, role):
        return len(of_role(down, role)), len(of_role(self._nodes, role))

    def _lacks_quorum(self, down):
        failed, members = self._count(down, "etcd")
        return 2 * failed >= members

    def _is_outage(self, down):
        if any(down <= set(zone) for zone in self._zones):
            return False
        failed_streams, streams = self._count(down, "stream")
        failed_planners, planners = self._count(down, "planner")
        return (
            self._lacks_quorum(down)
            or failed_streams > min(MAX_FAILED_STREAM_NODES, streams - 1)
            or failed_planners == planners  # Results are committed, but nobody serves them.
        )

    def close(self, window):
        return (window + 1) * self._window_seconds

    def promised_by(self, window):
        return self.close(window + DEADLINE_WINDOWS)

    def due(self, window):
        """The promised time, or the recovery from an outage that began before it."""
        due = self.promised_by(window)
        for start, end in self.outages:
            if start - MARGIN_SECONDS < due:
                due = max(due, end + RECOVERY_WINDOWS * self._window_seconds)
        return due

    def in_outage(self, window):
        return self.due(window) > self.promised_by(window)

    def without_quorum(self, start, end):
        return any(low < start and end < high for low, high in self._surely_without_quorum)

    def disturbed(self, role, window):
        """The nodes with a fault that this window's results may feel."""
        after = SWITCH_RECOVERY_WINDOWS + LOOKBACK_WINDOWS if role == "switch" else 0
        opening = self.close(window - 1 - after)
        return {
            node
            for fault in self._faults
            if fault.start - MARGIN_SECONDS < self.promised_by(window) and opening < fault.ready
            for node in of_role(fault.nodes, role)
        }

    def was_cut(self, node, window):
        """Only a cut can take one of its links down."""
        low, high = self.close(window - 1) - MARGIN_SECONDS, self.close(window) + MARGIN_SECONDS
        cuts = (fault for fault in self._faults if fault.kind == "cut" and node in fault.nodes)
        return any(cut.start < high and low < cut.ready for cut in cuts)

    def may_degrade(self, window):
        return self.in_outage(window) or bool(self.disturbed("switch", window))

    def surely_unheard(self, window, arrived):
        """The switches that cannot have reported all of the window by the time `arrived`."""
        unheard = set()
        for fault in self._faults:
            needed = self.close(window - 1) if fault.kind == "kill" else arrived
            began_in_time = fault.start + MARGIN_SECONDS < self.close(window)
            if began_in_time and needed + MARGIN_SECONDS < fault.end:
                unheard.update(of_role(fault.nodes, "switch"))
        return unheard
