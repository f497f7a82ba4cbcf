# A missing switch with an odd name was not missing in the metrics

**Found by** the independent model tester `limits`, as a lead.

**How it showed.** `needlepoint_switch_missing` was 0 for a name that is not UTF-8.

**Cause.** Results escape such a name, and it was compared with the raw one.

**Fix.** The metrics and `/v1/switches` compare escaped names. The nodes to repair in `/v1/status` still leave it out, though `missing` there has it.

**Test.** `OddSwitchTest`.
