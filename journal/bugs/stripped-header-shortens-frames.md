# `frame.len` lacked what an agent had stripped

**Found by** an independent model tester (outside).

**It showed** so: `filter frame.len > 1500` counted none of 150,000 frames of 1,514 bytes.

**Cause.** One length served both for parsing and as `frame.len`.

**Fix.** `frame.len` is the stated length less any checksum. A stripped VLAN tag is taken from the sample's switch record. See [the design](../sflow-accounting.md).

**Cost.** 18 stripped bytes are taken for a header and a checksum, and not for a header and a tag.

**Test.** `SflowDatagram.GivesAFrameBackWhatItsAgentHasStripped`.
