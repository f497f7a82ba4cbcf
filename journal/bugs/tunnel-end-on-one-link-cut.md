# A tunnel's end on one link counted twice if it was cut

**Closed** by [the capture rule](../capture-rule.md), which replaced the code and the tests below.

**Found by** the `r-inputs` tester, an independent model (`tunnel_end_on_one_link_cut`).

**It showed** as an `exact` 200 for 100 with `-s 96`.

**Cause.** On one link only a whole inner packet was a clue.

**Fix.** Its addresses are one too. Its length alone is not, as lengths agree by chance on any link, so a still shorter snap length needs [many lengths](sealed-tunnels.md).

**Test.** `CaptureIndexTest.ATunnelsEndOnOneLinkIsInDoubtAlsoIfItIsCut`.
