"""Holds suspects and alert events to the truth, and the history to what was delivered."""

from collections import defaultdict

from .alerts import passed_windows


def of_suspects(result, probe, counts, left_out):
    """Yields what is wrong with a probe's suspects."""
    if "suspects" not in result:
        return
    window, suspects = result["window"], {row["net"] for row in result["suspects"]}
    if result.get("suspects_over_threshold"):
        if under := suspects - probe.busy(counts, window, left_out).keys():
            yield f"{sorted(under)} passed no threshold"
    # A result does not say what a partial switch gave, nor which one each past window lacks.
    if result.get("partial") or probe.looks_back:
        return
    missing = {name for entry in result["affected"] for name in entry.get("switches", [])}
    known = probe.answer(counts, window, lambda w: left_out(w) | missing, window)
    rows = {row["net"] for row in known["rows"]}
    if false := suspects - rows:
        yield f"{sorted(false)} are no rows on the switches that reported"
    unnamed = rows - suspects - {row["net"] for row in result["rows"]}
    if result.get("suspects_complete") and unnamed:
        yield f"they are not complete without {sorted(unnamed)}"


def of_alerts(events, pairs):
    """Yields what is wrong with a query's events.

    `pairs` has each window's result, and the true one or None.
    """
    by_window = defaultdict(list)
    ahead = defaultdict(list)
    for event in events:
        by_window[event["window"]].append(event)
        for window in passed_windows(event):
            ahead[window].append(event["key"])
    firing = {}
    for window in sorted(by_window.keys() | pairs.keys()):
        result, true = pairs.get(window, (None, None))
        for event in by_window[window]:
            firing[event["id"]] = event["key"]
            if event["event"] == "end":
                del firing[event["id"]]
            if true and event["key"] is not None and (why := _untruth(event, pairs)):
                yield f"the {event['event']} of {event['key']} in {window} {why}"
        must_alert = true and result["status"] == "exact" and true["labels"].get("alerts") != "off"
        if must_alert and None not in firing.values():
            for row in true["rows"]:
                if (key := {c: row[c] for c in true["keys"]}) not in [
                    *firing.values(),
                    *ahead[window],
                ]:
                    yield f"{key} is a true row in {window}, and has no alert"


def of_early_event(event, true):
    """Says what is wrong with it, or gives None."""
    return _untruth(event | {"since_window": event["window"] + 1}, {event["window"]: (None, true)})


def _untruth(event, pairs):
    def true_rows(window):
        return [row for row in pairs[window][1]["rows"] if event["key"].items() <= row.items()]

    rows = true_rows(event["window"])
    if event["event"] == "end":
        return "clears a true row" if rows and event["reason"] == "cleared" else None
    if event["certainty"] != "certain":
        return None
    if not rows:
        return "is certain of a key that is no true row"
    if not _agree(event["values"], rows, event["exact"]):
        return f"has the values {event['values']}, where the truth is {rows}"
    life = [window for window in pairs if event["since_window"] <= window <= event["window"]]
    if event["since_window"] in life and all(pairs[window][1] for window in life):
        rows = [row for window in life for row in true_rows(window)]
        if not _agree(event["peak"] or {}, rows, event["peak_exact"]):
            return f"has the peak {event['peak']}, where the truth is {rows}"
    return None


def _agree(values, rows, exact):
    """Whether each value is the largest of its column, or else a lower bound of that."""
    pairs = [(v, max(row[c] for row in rows)) for c, v in values.items() if v is not None]
    return all(value == true or (value < true and not exact) for value, true in pairs)


def of_history(read, delivered, windows):
    """Says what is wrong with a read, or gives None. `delivered` has times and items, in order."""
    if "error" in read:
        return f"got {read['error']} once all was repaired" if read["final"] else None
    if read["lost"]:
        return f"says that {read['lost']} is lost"
    given = [item for item in read["items"] if item["window"] in windows]
    due = [(time, item) for time, item in delivered if item["window"] >= read["first"]]
    for index, item in enumerate(given):
        if index == len(due) or item != due[index][1]:
            return f"its item of {item['window']} is not the next that was delivered"
    if lacking := [item["window"] for time, item in due[len(given) :] if time < read["sent"]]:
        return f"lacks {lacking}, which had been delivered"
    return None
