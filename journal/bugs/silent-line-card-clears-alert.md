# A silent line card's flood was ruled out

**Found by** an independent model tester (samples).

**It showed** so: Five results had no key in doubt against 270,000 packets, and the alert was `cleared`.

**Cause.** Only a busy sub-agent owed a datagram, and only for 65 s.

**Fix.** A sub-agent is overdue after 1.25 periods of its counters, and names the router until it is heard again. See [the design](../sflow-accounting.md).

**Cost.** One that is gone for good takes a restart of the switch.

**Test.** `AccountingTest.ASilentSubAgentNamesTheRouterUntilItIsHeardAgain`.

## Still open

A switch that restarts meanwhile has never heard of that sub-agent. A cure would keep the list on its disk, and need a command to retire one. `KnownBugARestartedSwitchStillLacksASilentSubAgent` shows it.
