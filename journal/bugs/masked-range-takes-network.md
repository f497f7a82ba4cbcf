# A range whose ends had their network's length matched the whole network

**Found by** an independent model tester (outside, and public for the message).

**How it showed.** `192.0.2.0/24,192.0.2.50/24` matched 192.0.2.77. A list of hosts such as `198.51.100.7/24` was refused for not being whole numbers.

**Cause.** Neither check took a cell with bits past its length for an address.

**Fix.** Under headings that name ends, a network beside any other address than its own last is refused. A key whose cells are mostly addresses, whatever their lengths, is of addresses, and the message offers `/32`.

**Cost.** NetBox's ranges must lose their lengths before they are read.

**Test.** `TableForms.ARangeWhoseEndsHaveTheirNetworksLengthIsRefused` and `HostsWithTheirNetworksLengthAreRefusedForThat`.
