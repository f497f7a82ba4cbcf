# `[core_ports]` and `[sites]` silently did nothing

**Found by** the `inputs` tester (`core_ports_without_effect`, `dated_pieces_split`). Transit packets counted twice, `exact`.

**Cause.** Every packet of a pcap file had port 0, and no one checked that a named port could occur. logrotate's dated pieces became a second
switch, which no setting named.

**Fix.** Under `LINUX_SLL2`, `in_port` is the interface that the frame names. Dated pieces join their switch. An unknown switch, or a port that
the source cannot have, is an error. Linux's numbers are known only from frames, so a port with no packet there gets a warning: it may be idle.

**Tests.** `RefusesACorePortThatTheCaptureCannotHave`, `AMissingPieceIsFoundInEveryKindOfRotation`, `OneFrameOnStackedInterfacesCountsOnce`, and
`test_a_setting_that_cannot_apply_is_an_error` in `cli_test.py`.
