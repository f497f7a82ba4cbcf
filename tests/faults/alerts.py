"""Judges a query's alert events against its results, by the rules of docs/operations/alerts.md."""

import functools
import itertools
from collections import Counter, defaultdict

from .rules import Cover

END_HOLD_WINDOWS = 2  # The default. By default there is no start hold.
UPDATE_GAP_WINDOWS = 100  # Five minutes.
LONGEST_TURN_WINDOWS = 100
MOST_PASSED = 2
UNCOUNTED = ("", "missing")
ABSENCES = {"cleared", "query_changed", "switch_drained"}
MAX_ALERTS = 1_000  # Keys and values are short here, so their bytes do not reach the limit first.


class _Rows:
    """What one result says about a key."""

    def __init__(self, result):
        self.labels = result["labels"]
        self.raises_alerts = self.labels.get("alerts") != "off"
        self._columns = result["keys"]
        self._affected = result["affected"]
        self.by_key = self._by_key(result["rows"])
        self.keys = self.by_key.keys()
        back = result.get("back_from_drain")
        self.after_drain = {
            key: row
            for key, row in self.by_key.items()
            if back and dict(key).get("switch", back[0]) in back
        }
        self.early_suspects = set()  # Those of the next window, each with the id of its own alert.
        self.passed = set()  # The keys whose alerts a later window has started ahead of it.
        self.only_proved = set()  # The keys that only a notice had.
        self.suspects = self._by_key(result.get("suspects", []))
        self.suspects_complete = result.get("suspects_complete", False)
        self.cut_short = result.get("suspects_cut_short", False)
        throttled = any(entry["reason"] == "throttled" for entry in self._affected)
        self.refines = any(entry["reason"] == "refining" for entry in self._affected) or (
            "suspects" in result and not self.suspects_complete
        )
        self.names_only_some = not self.suspects_complete and bool(
            self.suspects or self.cut_short or throttled
        )
        missing = {name for entry in self._affected for name in entry.get("switches", [])}
        missing -= set(result.get("missing_earlier", []))
        self._lacks_only_switches = (
            self.suspects_complete and bool(missing) and "missing_earlier" not in result
        )
        silent = missing - set(result.get("partial", []))
        self.gaps = {(name, "missing") for name in missing} | {(name, "silent") for name in silent}
        self._silent, self._partial = silent, missing - silent
        self.link_failures = result.get("link_down_since", {}).values()
        self._has_rows = bool(self.keys)
        self.knows_gaps = bool(missing or self.keys or not self._affected)
        suspects = self.suspects if result.get("suspects_over_threshold") else {}
        self.suspected = {
            key: row
            for key, row in suspects.items()
            if key not in self.keys and self.may_hold(dict(key))
        }

    def take_early(self, event):
        """Says what is wrong with an early event. Its key is a row, even if the result lacks it."""
        key = _key_of(event)
        if key is None or event["event"] == "end" or _is_suspected(event) or event["exact"]:
            return "is early, and not a certain key with lower bounds"
        if not self.raises_alerts or not self.may_hold(dict(key)):
            return "is early, and its result rules the key out"
        if not self.shows(key):
            self.only_proved.add(key)
        row = self.by_key.setdefault(key, event["key"] | event["values"])
        self.suspected.pop(key, None)
        is_exact = not self._cover.narrowest(dict(key))
        if is_exact and any(low is not None and low > row[c] for c, low in event["values"].items()):
            return "is early, and has more than its result"
        return None

    def _counts_losses(self):
        return self._partial and all(
            any(high is not None for _, high in entry.get("bounds", {}).values())
            for entry in self._affected
        )

    def follow(self, before):
        """Adds the gap of a link that fails at a switch which was only dropping packets."""
        begins = before._counts_losses() and not self._silent
        if self._partial and not self._counts_losses() and (begins or UNCOUNTED in before.gaps):
            self.gaps.add(UNCOUNTED)

    def unseen(self, firing):
        """The `keys` of the entries that may hide a row from whoever reads only these alerts."""
        excused = {"refining"}
        if self.suspects_complete or not (self._has_rows or self.suspects or self.cut_short):
            excused.add("switch_missing")
        if self.suspects_complete:
            excused.add("sampled")
        return [
            entry["keys"]
            for entry in self._affected
            if entry["reason"] not in excused
            and (_has_range(entry["keys"]) or frozenset(entry["keys"].items()) not in firing)
        ]

    def _by_key(self, rows):
        return {frozenset((c, row[c]) for c in self._columns): row for row in rows}

    def rows_for(self, event):
        """By key: the rows that can cause an event of this certainty."""
        return self.suspected | self.after_drain if _is_suspected(event) else self.by_key

    @functools.cached_property
    def _cover(self):
        return Cover(self._affected, self._columns)

    def shows(self, key):
        return key in self.keys or (key in self.suspects and self.may_hold(dict(key)))

    def reporters_lack(self, key):
        return not self.shows(key) and (self._lacks_only_switches or not self.may_hold(dict(key)))

    def may_hold(self, key):
        if key.keys() != set(self._columns):
            return False  # It is from an earlier version.
        return frozenset(key.items()) in self.keys or bool(self._cover.narrowest(key))


class _SharedKeys:
    """The keys that the alert without a key has named, and that still share it."""

    def __init__(self):
        self._named = {"keys": set(), "suspected_keys": set()}
        self._suspects = None
        self._may_repeat = self._has_more = False

    def begin(self, window, events, rows):
        self._suspects = None
        if window not in rows:
            return
        started = {_key_of(event) for event in events if event["event"] == "start"}
        self._suspects = rows[window].suspected.keys() - started
        sharing = {"keys": rows[window].keys - started, "suspected_keys": self._suspects}
        still = {field: keys & sharing[field] for field, keys in self._named.items()}
        # Keys are named by bucket, so one that leaves has its neighbours named again.
        self._may_repeat = still != self._named or self._has_more or window - 1 not in rows
        self._named, self._has_more = still, False

    def take(self, event):
        """Whether its `suspected_keys` are a reason for the event."""
        if event["key"] is not None:
            return False
        listed = {f: {frozenset(key.items()) for key in event.get(f, [])} for f in self._named}
        suspects = listed["suspected_keys"]
        is_new = self._may_repeat or not suspects <= self._named["suspected_keys"]
        self._named = {field: keys | listed[field] for field, keys in self._named.items()}
        self._has_more = "more_keys" in event
        is_sound = self._suspects is None or (is_new and suspects <= self._suspects)
        return bool(suspects) and is_sound


def is_early_suspicion(event):
    return bool(event.get("early")) and _is_suspected(event) and event["event"] == "start"


def _turn_of(event):
    """The window that caused it. An early suspicion names the one before."""
    return event["window"] + is_early_suspicion(event)


def passed_windows(event):
    """Those whose results were still to come, and so leave its alert alone."""
    return range(event.get("awaited_window", event["window"]), event["window"])


def _is_in_order(events):
    """Only an event that says so may come before those of an earlier window, and of other keys."""
    latest, by_key = 0, {}
    for event in events:
        turn = _turn_of(event)
        if turn < max(latest, by_key.get(_key_of(event), 0)):
            return False
        by_key[_key_of(event)] = turn
        latest = latest if passed_windows(event) else turn
    return True


def find_disorder(events):
    if not _is_in_order(events):
        yield "its events are out of window order"
    if len({(event["id"], event["window"], event["event"]) for event in events}) < len(events):
        yield "an event came twice"
    yield from _find_hidden(events)


def _find_hidden(events):
    """Receivers drop repeats by `id` and `window`."""
    counts = Counter((event["id"], event["window"]) for event in events)
    for event in events:
        if event.get("early") and counts[event["id"], event["window"]] > 1:
            yield f"{event['key']} has an early event in {event['window']}, and another"


def find_faults(events, results):
    """`events` are in the order of delivery, and `results` are by window."""
    rows = {window: _Rows(result) for window, result in results.items()}
    for before, after in itertools.pairwise(w for w in sorted(rows) if rows[w].knows_gaps):
        rows[after].follow(rows[before])
    by_window = defaultdict(list)
    for event in events:
        by_window[_turn_of(event)].append(event)
        own = rows.get(event["window"])
        if is_early_suspicion(event):
            if event["since_window"] != _turn_of(event) or event["exact"] or passed_windows(event):
                yield f"the early suspicion of {event['key']} in {event['window']} is misdated"
            if own:
                own.early_suspects.add((_key_of(event), event["id"]))
        elif event.get("early") and own and (why := own.take_early(event)):
            yield f"the {event['event']} of {event['key']} in {event['window']} {why}"
        passed = passed_windows(event)
        if passed and (
            len(passed) > MOST_PASSED or event["event"] != "start" or not event.get("early")
        ):
            yield f"the {event['event']} of {event['key']} in {event['window']} passes results"
        for window in rows.keys() & passed:
            rows[window].passed.add(_key_of(event))
    yield from _find_hidden(events)
    if not _is_in_order(events):
        yield "its events are out of window order"
    firing = {}  # The latest events, by key. Rows past the limit share the key None.
    told = {}  # The same, with the suspected updates of certain alerts.
    blind = set()  # The windows with unseen keys, each with its version.
    shared = _SharedKeys()
    for window in sorted(by_window.keys() | rows.keys()):
        shared.begin(window, by_window[window], rows)
        for (_, kind), count in Counter((e["id"], e["event"]) for e in by_window[window]).items():
            if count > 1:
                yield f"one {kind} in {window} comes {count} times"
        for event in by_window[window]:
            if _trusts_undrain(event, firing, rows):
                yield f"{event['key']} becomes certain in {window}, though its past lacks a switch"
            names_more = shared.take(event)
            if why := _advance(firing, told, event, rows, names_more) or _lacks_cause(event, rows):
                yield f"the {event['event']} of {event['key']} in {window} {why}"
            told[_key_of(event)] = event
        for key in firing.keys() - {None} - set(map(_key_of, by_window[window])):
            if _is_back(firing[key], window, rows):
                yield f"{dict(key)} is back in {window}, and has no event"
        if len(firing) < MAX_ALERTS and "displaced" in (e.get("reason") for e in by_window[window]):
            yield f"an alert is displaced in {window}, though there is room"
        alerting = window in rows and rows[window].raises_alerts
        ahead = rows[window].passed if alerting else set()
        if alerting and rows[window].unseen(
            firing.keys() | ahead | set(map(_key_of, by_window[window]))
        ):
            blind.add((window, results[window]["version"]))
            if (window - 1, results[window]["version"]) in blind and None not in firing:
                yield f"keys stay unseen in {window}, and no alert says so"
        if alerting and "rows_without_alert" not in firing.get(None, {}).get("values", {}):
            certain = {key for key, event in firing.items() if not _is_suspected(event)} | ahead
            for key in rows[window].keys - certain - (rows[window].after_drain.keys() & firing):
                yield f"{dict(key)} is in the rows of {window}, and has no alert that is certain"
            for key in rows[window].suspected.keys() - firing.keys() - ahead:
                yield f"{dict(key)} is suspected in {window}, and has no alert"
        for key, event in firing.items():
            if key is None or window not in rows:
                continue
            if kind := _overdue(event, told[key], window, rows):
                yield f"{dict(key)} lacks its {kind} in {window}"


def _trusts_undrain(event, firing, rows):
    key, window = _key_of(event), event["window"]
    becomes_certain = not _is_suspected(event) and (key not in firing or _is_suspected(firing[key]))
    return becomes_certain and window in rows and key in rows[window].after_drain


def _overdue(latest, told, window, rows):
    """The kind of event that should have followed `latest` by this window, if any."""
    held = range(window - END_HOLD_WINDOWS + 1, window + 1)
    is_over = all(w in rows and not _keeps_alive(latest, w, rows) for w in held)
    must_end = (is_over and held[0] >= latest["since_window"]) or (
        not _is_suspected(latest)
        and _has_left(latest, _earliest_beginning(latest) - 1, window, rows)
    )
    if must_end and not any(_is_in_undated_outage(latest, w, rows) for w in held if w in rows):
        return "end"
    key = _key_of(latest)
    row = rows[window].by_key.get(key, rows[window].suspected.get(key))
    if row is None or told["window"] == window:
        return None
    stays_suspected = key in rows[window].after_drain and _is_suspected(latest)
    if key in rows[window].keys and _is_suspected(told) and not stays_suspected:
        return "update"
    if told["window"] in rows and rows[told["window"]].labels != rows[window].labels:
        return "update"
    values = [(old, row.get(column)) for column, old in told["values"].items()]
    doubled = any(type(old) is type(new) is int and 0 < 2 * old <= new for old, new in values)
    return "update" if doubled or window - told["window"] > UPDATE_GAP_WINDOWS else None


def _is_news(event, before, rows):
    """Whether a value has doubled or risen from zero, or five minutes have passed."""
    key, now = _key_of(event), event["values"]
    if key is not None and event["window"] in rows:
        now = rows[event["window"]].suspected.get(key, {})
    values = [(old or 0, now.get(c) or 0) for c, old in before["values"].items()]
    has_grown = any(0 <= 2 * old <= new > 0 for old, new in values)
    return has_grown or event["window"] - before["window"] >= UPDATE_GAP_WINDOWS


def _is_back(alert, window, rows):
    """Whether it is a row or suspected, after an end hold in which no result showed the alert."""
    key = _key_of(alert)
    held = range(window - END_HOLD_WINDOWS, window)
    is_here = window in rows and (key in rows[window].keys or key in rows[window].suspected)
    was_away = all(w in rows and not rows[w].shows(key) for w in held)
    return is_here and was_away and held[0] >= alert["since_window"]


def _last_excused(event, rows):
    """A new leader cannot tell an outage that began in an alert's first window from an older one,
    unless that window's result lacks the key."""
    since = event["since_window"]
    return since - (since in rows and _key_of(event) in rows[since].only_proved)


def _earliest_beginning(event):
    return min(event["since_window"], event.get("awaited_window", event["since_window"]))


def _is_in_undated_outage(event, window, rows):
    """A leader that has judged no result of this version takes every outage for a new one, if the
    first result lacks a proved key, or does not tell which switches are missing."""
    since, began = event["since_window"], _earliest_beginning(event)
    known = [w for w in rows if w <= window and rows[w].knows_gaps]
    first = min((w for w in known if w >= began), default=None)
    if first is None or not rows[window].may_hold(event["key"]):
        return False
    before = max((w for w in known if w < began), default=-1)
    is_undated = first > since or any(rows[w].only_proved for w in rows if before < w <= since)
    return is_undated and bool(_gaps_from(first, window, rows))


def _has_left(event, excused, window, rows):
    """Whether the reporting switches have lacked it for the end hold, and the others went missing
    after that, or by the window `excused`."""
    key = _key_of(event)
    if not rows[window].reporters_lack(key) or not rows[window].may_hold(dict(key)):
        return False  # A key that is ruled out is cleared, after a hold of its own.
    seen = max((w for w in rows if w < window and rows[w].shows(key)), default=None)
    if seen is None:
        return False
    since = [w for w in range(seen + 1, window + 1) if w in rows]
    doubted = (w for w in since if rows[w].may_hold(dict(key)))
    lost_link = {w for w in doubted if max(rows[w].link_failures, default=0) > excused}
    if window in lost_link:
        return False
    unknown = max(
        (w for w in since if w in lost_link or not rows[w].reporters_lack(key)), default=seen
    )
    held = min(w for w in since if w > unknown) + END_HOLD_WINDOWS - 1
    hold = rows.keys() & range(window - END_HOLD_WINDOWS + 1, window + 1)
    return window >= held and not any(_began_in(excused, held, w, rows) for w in hold)


def _gaps_from(first, window, rows):
    """Those that have lasted since `first`, or since the window before it that last told."""
    known = [w for w in rows if w <= window and rows[w].knows_gaps]
    first = max((w for w in known if w <= first), default=first)
    gaps = [rows[w].gaps for w in known if w >= first]
    return set.intersection(*gaps) if gaps else set()


def _began_in(after, last, window, rows):
    """The gaps that began after one window and by another, and still last."""
    return _gaps_from(last, window, rows) - _gaps_from(after, window, rows)


def _keeps_alive(event, window, rows, excused=0):
    if not _is_suspected(event) or not rows[window].may_hold(event["key"]):
        return rows[window].may_hold(event["key"])
    key = _key_of(event)
    sightings = (
        w
        for w in rows
        if w <= window
        and (
            key in rows[w].suspected
            or key in rows[w].keys
            or (key, event["id"]) in rows[w].early_suspects
        )
    )
    # An early suspicion may follow no result that could hold it, as in a query's first window.
    seen = max(sightings, default=event["window"] if is_early_suspicion(event) else None)
    return seen is not None and (
        seen == window
        or (rows[window].names_only_some and window - seen <= LONGEST_TURN_WINDOWS)
        or bool(_began_in(max(seen, excused), seen + END_HOLD_WINDOWS, window, rows))
        or any(seen < first <= seen + END_HOLD_WINDOWS for first in rows[window].link_failures)
    )


def _advance(firing, told, event, rows, names_more):
    key = _key_of(event)
    if event["event"] == "start":
        if key in firing:
            return "follows no end"
    elif key not in firing or firing[key]["id"] != event["id"]:
        return "follows no start"
    elif event.get("early") and not _is_suspected(told[key]):
        return "is early, though the alert was certain"
    elif _is_suspected(event) and not _is_suspected(firing[key]):
        window = event["window"]
        was_silent = window - firing[key]["window"] > END_HOLD_WINDOWS
        is_back = _is_back(firing[key], window, rows) if key is not None else was_silent
        is_news = _is_news(event, told[key], rows) or event.get("unseen") != told[key].get("unseen")
        has_more = names_more or event.get("labels") != told[key].get("labels")
        if event["event"] == "update" and (is_back or is_news or has_more):
            return None  # The alert stays certain.
        return "is suspected, after an event that was certain"
    firing[key] = event
    if event["event"] == "end":
        del firing[key]
    return None


def _lacks_cause(event, rows):
    key, window = _key_of(event), event["window"]
    if window not in rows or is_early_suspicion(event):
        return None
    if key is None:
        is_needless = (
            event["event"] != "end" and "unseen" in event and not _has_unseen(window, rows)
        )
        return "calls keys unseen, though none is" if is_needless else None
    if event["event"] != "end" and key not in rows[window].rows_for(event):
        return "has no row"
    held = rows.keys() & range(window - END_HOLD_WINDOWS + 1, window + 1)
    if event.get("reason") in ABSENCES and any(rows[w].may_hold(event["key"]) for w in held):
        return "comes while the key may be in the answer"
    if event.get("reason") == "no_longer_seen" and not _has_left(
        event, _last_excused(event, rows), window, rows
    ):
        return "comes while the key may be where it was seen"
    if event.get("reason") == "displaced" and key in rows[window].keys:
        return "displaces a row"
    if event.get("reason") == "no_longer_suspected":
        if not _is_suspected(event):
            return "gives up an alert that was certain"
        if any(_keeps_alive(event, w, rows, event["since_window"]) for w in held):
            return "comes while the key is suspected"
    return None


def _has_unseen(window, rows):
    """Keys that are about to be pinned count only if some were in doubt before."""
    was_in_doubt = window - 1 not in rows or rows[window - 1].refines or rows[window - 1].unseen(())
    return rows[window].unseen(()) or (rows[window].refines and was_in_doubt)


def _has_range(keys):
    return any(isinstance(cell, list) for cell in keys.values())


def _is_suspected(event):
    return event["certainty"] == "suspected"


def _key_of(event):
    return None if event["key"] is None else frozenset(event["key"].items())
