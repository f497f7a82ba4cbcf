# ERF's provenance records counted as packets

**It showed** as 1,003 packets for 1,000, in an `exact` result, and as a degraded count of SYNs. Endace's probes write such a record every second.

**Cause.** Each ERF record of an unknown type became a frame that cannot be read.

**Fix.** Records of metadata and of padding do not count, and make no port. They still show how long the capture ran. Other unknown types are packets of links that are not supported, and still degrade the queries on IP fields.
