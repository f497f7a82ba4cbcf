"""The kinds of query in the workloads, as an operator would write them."""

from dataclasses import dataclass


@dataclass(frozen=True)
class Table:
    """The packets that a query's first `reduce` or `distinct` reads, and its keys."""

    where: str
    keys: str


@dataclass(frozen=True)
class Kind:
    """A query is `measure`, which gives each key a value `v`, followed by `rest`.

    In both, $a and $b are the filtered packets of the tables. $n is a threshold that $rows keys
    pass in the first window, and $high is one that a quarter as many pass.
    """

    tables: tuple[Table, ...]
    measure: str
    rest: str = "| filter v > $n"


SYN = "tcp.flags & 0x12 == 0x02"
HOSTS = Table("", "$dst")
SOURCES = Table("", "$src")
PAIRS = Table("", "$dst, $src")
OPENS = Table(SYN, "$dst")
CLOSES = Table("tcp.flags & 0x05 != 0", "$dst")
PACKETS_BY_HOST = "$a | reduce v = count() by $dst"
BYTES_BY_HOST = "$a | reduce v = sum($len) by $dst"
SOURCES_BY_HOST = "$a | distinct $dst, $src | reduce v = count() by $dst"
OPENS_AND_CLOSES = "let closes = $b | reduce ends = count() by $dst; " + PACKETS_BY_HOST
NOW = f"let now = {PACKETS_BY_HOST}; "
TOP = "| top $rows by v"

KINDS = {
    # Plain thresholds.
    "volume": Kind((HOSTS,), BYTES_BY_HOST),
    "opens": Kind((OPENS,), PACKETS_BY_HOST),
    "talkers": Kind((SOURCES,), "$a | reduce v = sum($len) by $src"),
    "services": Kind(
        (Table("", "$dst, tcp.dstport"),), "$a | reduce v = count() by $dst, tcp.dstport"
    ),
    "conversations": Kind((PAIRS,), "$a | reduce v = sum($len) by $dst, $src"),
    # Low thresholds.
    "low_ssh": Kind((Table("tcp.dstport == 22", "$dst"),), PACKETS_BY_HOST, "| filter v > 3"),
    "low_pings": Kind(
        (Table("icmp.type == 8", "$src"),), "$a | reduce v = count() by $src", "| filter v >= 2"
    ),
    "low_opens": Kind((OPENS,), PACKETS_BY_HOST, "| filter v >= 5"),
    # Bands.
    "band": Kind((HOSTS,), PACKETS_BY_HOST, "| filter v > $n and v <= $high"),
    "band_fan_in": Kind((PAIRS,), SOURCES_BY_HOST, "| filter v > $n and v <= $high"),
    # Ratios.
    "ratio_size": Kind(
        (HOSTS,),
        "$a | reduce v = count(), bytes = sum($len) by $dst",
        "| filter v > $n and bytes / v < 800",
    ),
    "ratio_opens": Kind(
        (OPENS, CLOSES),
        OPENS_AND_CLOSES,
        "| left join closes on $dst | filter v > $n and v * 10 > ends * 12",
    ),
    "ratio_udp": Kind(
        (Table("udp.length > 0", "$dst"), HOSTS),
        "let all = $b | reduce total = sum($len) by $dst; " + BYTES_BY_HOST,
        "| join all on $dst | map $dst, v, percent = 100 * v / total"
        " | filter v > $n and percent > 25",
    ),
    "ratio_growth": Kind(
        (HOSTS,),
        NOW + "let old = previous(now) | map $dst, before = v; now",
        "| left join old on $dst | filter v > $n and v > 2 * before",
    ),
    # Anti joins.
    "anti_unclosed": Kind(
        (OPENS, CLOSES), OPENS_AND_CLOSES, "| filter v > 2 | anti join closes on $dst"
    ),
    "anti_newcomers": Kind(
        (HOSTS,),
        NOW + "let busy = now | filter v > $n; now",
        "| filter v > $n | anti join previous(busy) on $dst",
    ),
    "anti_udp_only": Kind(
        (Table("udp.length > 0", "$dst"), OPENS),
        "let opened = $b | distinct $dst; " + BYTES_BY_HOST,
        "| filter v > $n | anti join opened on $dst",
    ),
    # Two levels of reduce.
    "two_busy_hosts": Kind(
        (HOSTS,),
        PACKETS_BY_HOST,
        "| filter v > $n | reduce hosts = count(), pkts = sum(v) by net = $net",
    ),
    "two_peak_client": Kind(
        (PAIRS,), "$a | reduce pkts = count() by $dst, $src | reduce v = max(pkts) by $dst"
    ),
    "two_sites": Kind(
        (Table("", "$dst, site"),),
        "$a | reduce v = count() by $dst, site",
        "| filter v > $n | reduce sites = count() by $dst | filter sites >= 2",
    ),
    "two_net_total": Kind(
        (HOSTS,),
        "$a | reduce bytes = sum($len) by $dst"
        " | reduce v = sum(bytes), peak = max(bytes) by net = $net",
    ),
    # Distinct counts in the output.
    "distinct_fan_in": Kind((PAIRS,), SOURCES_BY_HOST),
    "distinct_fan_out": Kind(
        (Table(SYN, "$dst, $src"),), "$a | distinct $src, $dst | reduce v = count() by $src"
    ),
    "distinct_ports": Kind(
        (Table("", "$dst, tcp.dstport"),),
        "$a | distinct $dst, tcp.dstport | reduce v = count() by $dst",
    ),
    "distinct_live_hosts": Kind((OPENS,), "$a | distinct $dst | reduce v = count()", ""),
    # Top lists.
    "top_hosts": Kind((HOSTS,), BYTES_BY_HOST, TOP),
    "top_sources": Kind((SOURCES,), "$a | reduce v = count() by $src", TOP),
    "top_ports": Kind((Table("", "tcp.dstport"),), "$a | reduce v = sum($len) by tcp.dstport", TOP),
    "top_fan_in": Kind((PAIRS,), SOURCES_BY_HOST, TOP),
}
