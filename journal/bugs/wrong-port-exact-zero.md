# A wrong number in `ports` left a capture out of exact results

**Found by** an independent model tester of the operator's tools (`wrong_port_exact_zero`).

**It showed** as `exact` 60 for 360, when `--ports 2` met a `LINUX_SLL2` capture whose outward interface was 5.

**Cause.** Such a capture does not list its ports, so a wrong port looks like an idle one. It was taken for idle, with a warning.

**Fix.** Results are degraded if any listed port has no frame while frames came in at a port that no setting names. That also covers one wrong number among several. If the port was idle, taking it off the list loses nothing.

**Tests.** `PortsTest.AListedPortWithoutFramesDegradesIfAnotherMayHaveBeenMeant`. The tester's script exits 0, with and without `--control`.
