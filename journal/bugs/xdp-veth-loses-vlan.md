# With AF_XDP on a veth, VLAN tags vanished from `exact` results

**Found by** the independent model tester `inputs`.

**How it showed.** A count by `vlan.id` had no rows, and each `frame.len` was 4 too small.

**Cause.** The switch checked only the reader's `rxvlan`, and only at its start. On a veth the sender's offload decides where the tag is.

**Fix.** Both kinds of tag are checked, at a veth's other end too, and at every look. If the check fails later, the window is dropped, as it gives no lower bounds.

**Test.** `FrameQueueTest.XdpStopsWhereItWouldMissVlanTags`. It failed before the fix.

**Cost.** `xdp` is refused on a veth whose other end is in another namespace, as ethtool's requests do not reach there.

**Not tried.** Reading the tag with `bpf_xdp_metadata_rx_vlan_tag`, which needs a later kernel than the manual asks for.
