# What the code assumes of the software under it

"Source" is the project's code or manual, as
found in public copies; the etcd excerpts were from several releases, not 3.4.23 itself. "Reading"
means that only our side was read, against what the reader knew of the other.

## Mismatches, each fixed with a test

| of | we assumed | in fact | now |
|---|---|---|---|
| OpenSSL | Checking the host name also tells it to the server. | The name is sent only after `SSL_set_tlsext_host_name`. A mock receiver saw none, so one that hosts many names would have shown the wrong certificate. | Names are sent; addresses are not. |
| Asio | A closed TLS connection ends a body of unstated length. | Without close_notify the read fails with `stream_truncated`. A receiver that answered 200 got the first event again and again, and never the second. | The parser is told that the input has ended. A body cut short of its stated length still fails. |
| libpcap | A captured packet is one packet on the wire. | Receive offload joins a flow's packets first, so counts would be low and still `exact`. Not measured: a veth pair showed only that the setting is detected. | Such an interface is refused. |
| libpcap | Activation warns if `any` cannot be promiscuous. | Checking for that warning did not stop 1.10.3 from opening `any`. | It is refused by name. |
| etcd | Our flags are its whole configuration. | It also reads `ETCD_*` variables. With two of them set, `run` hung. | It starts with an empty environment. |

Two more changes have no test of their own. A store at its quota refuses every transaction with a put,
and deleting results takes one, yet the 2 GiB cap ignored a smaller quota: the cap is now at most a
quarter of it. A webhook's `Host` header no longer gains the default port.

## Found to hold

| of | assumption | against |
|---|---|---|
| etcd | A compare on a range must hold for every key; with no key it sees revision 0, and a value compare fails. | source (`applyCompare`) |
| etcd | A write that reports a full store may have been applied. Callers treat every error so. | etcd issue 16659 |
| etcd | Timed progress notices do not overtake events. Requested ones can, and are not used. | etcd issue 15220 |
| etcd | A watch that starts ahead of a lagging member can get older events and notices. They are dropped. | etcd issue 20221 |
| etcd | A learner refuses most calls before proposing anything, so a retry is safe. | etcd issue 21740 for the message; reading |
| etcd | 128 operations a transaction, compaction under a watch, removal and promotion. No lease is used. | reading |
| libpcap | Drops are counted from the start, and when they happen, so a loss marks every window up to now. A driver need not report its own drops: those stay unseen. | `pcap_stats` manual |
| pcapng | Byte order for each section, clock resolution and offset, simple and obsolete blocks. | reading |
| Asio | `host_name_verification` rejects a bad chain, and checks an address against IP names only. | source; now tested with a wrong name and a wrong authority |
| CBC | `bestSolution` may be null. Picks are checked against the real limits before use. | `CbcModel.hpp` |
| Prometheus | No series comes twice, and labels are UTF-8. | reading; a test already scrapes with the real server |

## Defaults

- Any user of a machine could change a local cluster's queries, or talk to its nodes as a switch. TLS and
  tokens on loopback would have put a login before the demo's web page, so the kernel is asked who owns
  the other socket. At first they could still read, since a browser or Prometheus often runs as one; see
  [the third reading](#a-third-reading).
- The cluster file was readable by all, with webhook URLs in it. With webhooks it is now private.
- Left as they are: `--trust-disk`, `--start-alone`, `--purge`, `--prune` and `drain` must be asked for,
  and only `run` skips syncing.

## Stored plans

Layout versions were raised by hand, and nothing read the catalog. They are now hashes of the types. A hash
has no order, so only the leader rebuilds: two releases would otherwise undo each other's work. A fresh plan
at a later window was not enough, as stream nodes would wait for ever on the older plans under which results
are owed; each is rewritten in place. The hash cannot see a renumbered enum or two like fields swapped.

A standing cluster with 204 queries was stopped under the earlier build and started under this one. Names,
versions and first windows were the same, and the query that was watched had a result for every window.

## The `top 3` with no rows

It happened once, in the first window of a one-off query, and its output was not kept. The first guess was
two heavy keys in one cell. That never showed: about 150 first windows on a standing cluster, 24 runs of the
test up to that step (half on the build of that time) and 800 replayed windows were all exact, with 3 rows.

Pausing one switch for 2.2 s, until 0.9 s into the window, gave the symptom: no rows in the first result,
and an exact second one. A pause until 0.2 s in did not. A switch waits a tenth of a window for a plan that
it knows of and then counts under the old one, so it is missing for the new query. With a switch missing no
key has an upper bound, so none is certainly in the top 3; the candidates are in `affected`. That is the
promised behaviour, and the machine was overloaded then, but this cause is inferred, not proven. The test
again demands 3 rows, and prints the result if it fails.

## A second reading, as a new user

Each was reproduced first, unless it says otherwise.

| of | we assumed | in fact | now |
|---|---|---|---|
| our folder listing | A file that is not a capture can be passed over. | `b.pcap.xz` was, and the results without it were `exact`. | A capture's name with another compression is an error. |
| Linux | Receive offload is `gro` or `lro`. | The kernel's list of features also has `rx-gro-hw`. Not reproduced: a veth pair cannot turn it on, so the test covers the lookup by name with `rx-gro` only. | All three are looked up by name. |
| OpenSSL | `certs` adds hosts, as the manual said. | It issued a certificate for the named hosts alone, so a renewal would have cut off the others. | The old certificate's names are kept. |
| Apple's TLS | A certificate of 825 days is within its limit. | With two days of backdating ours had 827. No Apple client was tried. | 820 days, and a warning in the last 60. |
| Asio | Listening on `0.0.0.0` serves a host name. | A name may have only an IPv6 address. Found by reading. | A named host listens on both versions. |
| Beast | One request has one response. | It hands over `100 Continue` as a whole response, sends a body to `HEAD`, and leaves `Expect` to the caller. Found by reading. | All three are handled, and tested. |
| CLI11 | A typed option beats a variable. | Only its own. With `NEEDLEPOINT_API` set, `query rm --dir lab` went to the other cluster. | Variables count only if no place is typed. |
| `std::filesystem` | A recursive listing is complete. | It does not enter linked folders, so `--prune` would remove their queries. Found by reading. | Links are followed, each once. |
| CBC | The solver leaves the process alone. | Clp takes over SIGINT while it solves (`ClpSolve.cpp`, and seen with strace). | That option is off. |

Defaults that changed: `gen` replaced any `queries.npq`; `--stats` could overwrite `--out`; `init` only
warned of a misspelt name under `[core_ports]`, which counts transit packets twice. On a kernel without socket
diagnostics every local user could change a local cluster. Refusing them all would have stopped the owner
too, so there a new cluster gets TLS and tokens. That was tried by making the netlink socket fail with a
preloaded library, and has no test.

With under 192 MB free, `run` waited for ever, saying that the store refused connections. It now says why,
and stops.

Left as they are: a capture that is cut short is refused, not half read, and a
replay posts to its webhooks, now with a warning.

Nothing new was found in our side of etcd, pcapng or Prometheus (`promtool check metrics` is silent).

The systemd units ran in a Debian 12 container from the `.deb`, with a switch on a veth pair: 20 pings were
counted, and killed nodes came back. The manual lacked the `chown`, and removing the package left the nodes
running. Grafana is in neither Debian nor the conda-forge mirror at hand, so the dashboard has never been
opened in it. Each of its 17 expressions gave data in a real Prometheus.

## A third reading

Other local users could read a local cluster's queries and results. TLS and tokens for all would have broken
every documented `curl` and put a login before the demo; refusing other users outright would have shut out a
packaged Prometheus, which has a user of its own. The folder of etcd's certificates already held two unused
tokens, so those are now asked of other users alone. Three smaller doors were closed with it: logs were
readable by all, all local users shared one request rate, and a node would talk to whoever held the port of a
peer that was down. The commands still would: they do not ask who owns a dead planner's port.

| we assumed | in fact | now |
|---|---|---|
| A retry loop ends when the event loop is stopped. | A failed write of the results has the same status code as a store that is away. `run --out /dev/full` spun in 2 of 3 tries, and one was still at it after 60 s. | The loop asks whether it was stopped. |
| What is not a capture does not matter. | A `.tar.gz`, a `.cap.zst` or a subfolder was passed over in silence. | A warning. An error would refuse every folder with a README. |
| A reader keeps up with `query run`. | Behind a slow one, old heartbeats made the next result seem overdue. | Each result starts the wait again. |
| A result is small beside a window. | `query run -e packets` on the demo gives 20 MB lines, 5 to 6 s after the close, and cost each planner about 1.5 s of CPU. | The metrics no longer copy every row. The planner still parses the line on its event loop. |
| A replay of small-storm was slower than at `baseline` because of a wait on the control path. | It waits for one planner, which lays the program out once or twice a window. Half of that went into trying all 4,096 TCP flag values for each rule, again for each prefix. | Only the values under the rule's mask are tried. |

26 unusual queries on 22 public captures at once gave 40,508 results, all exact and right. Ctrl-C at six
moments of `run`, `demo` and a first `up` left no process or temporary folder.
