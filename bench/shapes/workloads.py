"""Nine networks, each with its traffic and its mix of queries."""

from dataclasses import dataclass, replace

from captures import Network


@dataclass(frozen=True)
class Workload:
    traffic: str | Network  # A scenario file beside this one, or captures to generate.
    customers: int  # Each owns two of the busiest prefixes.
    prefix_length: int
    per_customer: dict[str, int]  # How many customers have each kind of query.
    network_wide: list[str]
    rows: tuple[int, int]  # The range of keys that pass a customer's threshold.
    register_bits_per_key: int  # For each key that the mean switch sees.
    fields: str = "ip"  # Or "net", for both IP versions.
    # Each of these holds the prefixes of a tier of resellers, with half as many as the last tier.
    reseller_lengths: tuple[int, ...] = ()


REGIONAL = Network(
    switches=12, packets=400_000, nets=300, hosts_per_net=100, clients=100_000,
    skew=1.0, switch_skew=0.6, home_share=0.5, sprayed_share=0.1, burst=0.5,
)  # fmt: skip
PROTECTION = Workload(
    traffic=REGIONAL, customers=100, prefix_length=24,
    per_customer={
        "volume": 70, "opens": 70, "ratio_opens": 30, "ratio_udp": 20, "ratio_growth": 20,
        "distinct_fan_in": 20, "top_hosts": 20, "two_busy_hosts": 15,
    },
    network_wide=["volume", "opens", "distinct_fan_in", "top_hosts"],
    rows=(1, 6), register_bits_per_key=128,
)  # fmt: skip

WORKLOADS = {
    "hosting": Workload(
        traffic="hosting.toml", customers=150, prefix_length=23,
        per_customer={
            "volume": 120, "opens": 60, "band": 30, "ratio_size": 30, "ratio_opens": 30,
            "anti_newcomers": 20, "two_busy_hosts": 20, "top_hosts": 30, "low_ssh": 20,
            "distinct_fan_in": 20,
        },
        network_wide=["volume", "top_hosts", "two_net_total", "ratio_growth", "services"],
        rows=(3, 12), register_bits_per_key=128,
    ),
    "access": Workload(
        traffic=Network(
            switches=16, packets=500_000, nets=400, hosts_per_net=120, clients=150_000,
            skew=0.9, switch_skew=1.0, home_share=0.3, sprayed_share=0.3, burst=0.8,
        ),
        customers=100, prefix_length=24,
        per_customer={
            "volume": 60, "talkers": 20, "ratio_udp": 25, "anti_unclosed": 25, "two_sites": 15,
            "two_peak_client": 15, "distinct_ports": 20, "distinct_live_hosts": 15,
            "top_ports": 10, "low_opens": 25,
        },
        network_wide=["distinct_fan_in", "distinct_fan_out", "top_sources", "band", "low_pings"],
        rows=(2, 8), register_bits_per_key=128,
    ),
    "exchange": Workload(
        traffic="exchange.toml", customers=200, prefix_length=22,
        per_customer={
            "volume": 100, "services": 50, "ratio_growth": 40, "ratio_udp": 30, "band": 30,
            "two_net_total": 30, "anti_udp_only": 20, "top_hosts": 40, "top_sources": 10,
            "low_opens": 20,
        },
        network_wide=["talkers", "top_ports", "two_sites", "distinct_ports", "anti_newcomers"],
        rows=(2, 10), register_bits_per_key=128, fields="net",
    ),
    "datacenter": Workload(
        traffic=Network(
            switches=8, packets=500_000, nets=250, hosts_per_net=100, clients=8_000,
            skew=1.1, switch_skew=0.3, home_share=0.0, sprayed_share=0.8, burst=1.2,
        ),
        customers=120, prefix_length=24,
        per_customer={
            "conversations": 50, "services": 50, "distinct_fan_in": 40, "band_fan_in": 15,
            "top_fan_in": 15, "two_peak_client": 20, "two_busy_hosts": 30, "ratio_size": 30,
            "anti_newcomers": 30, "low_ssh": 30,
        },
        network_wide=["conversations", "top_hosts", "ratio_opens", "distinct_fan_out"],
        rows=(3, 15), register_bits_per_key=96,
    ),
    "scrubbing": Workload(
        traffic="scrubbing.toml", customers=180, prefix_length=22,
        per_customer={
            "opens": 150, "volume": 80, "ratio_opens": 60, "anti_unclosed": 30, "ratio_growth": 30,
            "distinct_fan_in": 40, "distinct_live_hosts": 20, "two_busy_hosts": 20, "band": 20,
            "top_hosts": 20, "low_pings": 15,
        },
        network_wide=["opens", "top_fan_in", "ratio_size", "two_busy_hosts", "anti_udp_only"],
        rows=(1, 6), register_bits_per_key=96,
    ),
    "drift": replace(PROTECTION, traffic=replace(REGIONAL, growth=4, moved_share=0.6)),
    "pulses": replace(PROTECTION, traffic=replace(REGIONAL, pulses=60)),
    "thin": replace(PROTECTION, traffic=replace(REGIONAL, switches=40, thin_victims=300)),
    "nested": replace(PROTECTION, reseller_lengths=(19, 17, 15), rows=(8, 20)),
}  # fmt: skip
