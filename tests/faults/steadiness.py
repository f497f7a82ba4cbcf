"""Judges whether bursts and stream faults cost untouched queries their exactness.

A surge degrades results by itself, and most windows near a fault may lie in it. So each result is
compared with its like, and a fault-free replay, the control, shows what the surge costs.
"""

import math
import subprocess
from collections import defaultdict

CAUSES = ("burst", "stream_fault", "change_of_members")
STEADY_WINDOWS = 3  # A query that was exact for so long is expected to stay so.
MAX_CHANCE = 1e-6  # Losses that are less likely than this are no accident.
MAX_CHANCE_OF_TOTAL = 0.01  # Of both kinds together. Fault-free records rarely fall below it.
MAX_EXTRA_LOSSES_AT_ONSET = 3  # In the surge's first window, beyond the control's.
MAX_CONTROL_RATE = 0.02  # As in fault-free records. A replay on busy cores loses more.
MAX_STRAINED_SHARE = 0.5  # A control that degrades more queries would excuse too much.
EXIT_REFUSED = 3


def surge_windows(begin):
    first = begin["traffic_window"] + begin["surge"]["start_window"]
    return range(first, first + begin["surge"]["windows"])


def run_control(program, options, begin, out):
    """Replays the traffic and the first queries to the surge's end, unpaced, with no changes."""
    first = begin["traffic_window"]
    windows = ["--first-window", str(first), "--windows", str(surge_windows(begin).stop - first)]
    run = subprocess.run([program, "run", *options, *windows, "--out", out], check=False)
    if run.returncode != EXIT_REFUSED:
        run.check_returncode()


def _trials(results, names, windows):
    """Gives each result that follows a steady spell, and whether it is degraded."""
    for window in windows:
        for name in names:
            span = range(window - STEADY_WINDOWS, window + 1)
            *before, now = (results.get((name, w), {}).get("status") for w in span)
            if now and set(before) == {"exact"}:
                yield name, window, now != "exact"


def check(report, results, control, names, causes, surge):
    """`results` and `control` are by name and window. `causes` lists each judged window's."""
    degraded = {key for key, result in control.items() if result["status"] != "exact"}
    strained = [name for name in names if any((name, window) in degraded for window in surge)]
    report.figures["queries_strained_in_control"] = figure = f"{len(strained)} of {len(names)}"
    if len(strained) > MAX_STRAINED_SHARE * len(names):
        report.fail("unchecked", f"the surge degrades {figure} untouched queries with no fault")
    tallies = defaultdict(list)  # By cause and kind of result.
    for name, window, lost in _trials(results, names, causes):
        kinds = ["all"]
        if window not in surge[:1] or (name, window) not in degraded:
            kinds += ["strained" if window in surge and name in strained else "plain"]
            kinds += ["onset"] if window in surge[:1] else []
        for cause in causes[window] or ["quiet"]:
            for kind in kinds:
                tallies[cause, kind].append(lost)
    tallies["control", "strained"] = [lost for *_, lost in _trials(control, strained, surge[1:])]
    for cause in "quiet", *CAUSES:
        report.figures[f"exactness_lost_{cause}"] = _figure(tallies[cause, "all"])
    for kind in "plain", "strained", "onset":
        rows = "control", "quiet", *CAUSES
        shown = {cause: _figure(tallies[cause, kind]) for cause in rows if tallies[cause, kind]}
        report.figures[f"exactness_lost_{kind}"] = shown
    _judge(report, tallies)


def _judge(report, tallies):
    quiet, control = tallies["quiet", "strained"], tallies["control", "strained"]
    credited = min(sum(control), MAX_CONTROL_RATE * len(control))
    usual = {
        "plain": _rate(tallies["quiet", "plain"]),
        "strained": (sum(quiet) + credited + 1) / (len(quiet) + len(control) + 2),
    }
    pooled = _rate(tallies["quiet", "all"])
    overall = _rate(tallies["quiet", "plain"] + quiet)
    for cause in CAUSES:
        everything, plain, onset = (tallies[cause, kind] for kind in ("all", "plain", "onset"))
        chance = _chance_of_at_least(sum(everything), len(everything), pooled)
        report.figures[f"exactness_lost_{cause}_chance_ignoring_surge"] = f"{chance:.1g}"
        if _chance_of_at_least(sum(plain), len(plain), usual["plain"]) < MAX_CHANCE:
            why = f"{_figure(plain)} plain results in a {cause}, against {usual['plain']:.2%}"
            report.fail("exactness_lost", why)
        lost = sum(sum(tallies[cause, kind]) for kind in usual)
        tries = sum(len(tallies[cause, kind]) for kind in usual)
        expected = sum(rate * len(tallies[cause, kind]) for kind, rate in usual.items())
        if lost and _chance_of_at_least(lost, tries, expected / tries) < MAX_CHANCE_OF_TOTAL:
            report.fail("exactness_lost", f"{lost} in a {cause}, where {expected:.1f} are usual")
        if _chance_of_at_least(lost, tries, overall) < MAX_CHANCE:
            report.fail("exactness_lost", f"{lost} of {tries} in a {cause}, against {overall:.2%}")
        if sum(onset) > MAX_EXTRA_LOSSES_AT_ONSET:
            why = f"{sum(onset)} beyond the control's, in a {cause} as the surge began"
            report.fail("exactness_lost", why)


def _figure(losses):
    return f"{sum(losses)} of {len(losses)}"


def _rate(losses):
    return (sum(losses) + 1) / (len(losses) + 2)


def _chance_of_at_least(hits, tries, chance):
    """The binomial distribution's upper tail."""

    def exactly(k):
        ways = math.lgamma(tries + 1) - math.lgamma(k + 1) - math.lgamma(tries - k + 1)
        return math.exp(ways + k * math.log(chance) + (tries - k) * math.log1p(-chance))

    return sum(map(exactly, range(hits, tries + 1)))
