# The loss of a capture's first pieces was not always marked

**Found by** the `t-clients` tester, an independent model (`editcap_first_piece`, `lone_piece_unmarked`).

**It showed** as `exact` windows with half of their packets, if the piece `_00000_` of `editcap -c` was empty or cut, or if only one later piece of a switch was left.

**Cause.** Such counts were taken to start at 1, as `dumpcap`'s do. A piece that was alone lost its number when the folder was listed.

**Fix.** A count starts at the lowest number that is there, or else at the usual one. Beside other switches a lone piece keeps its number.
By itself it stays exact: the replay then begins with it, as with any one file.

**What cannot be known.** Without the file `_00000_`, `editcap`'s pieces are named exactly as all of `dumpcap`'s are, so that case of the script still fails
(`KnownBugACountThatStartsAtZeroLosesItsFirstFileUnseen`).

**Tests.** `CapturesTest.ACountThatStartsAtZeroMayLoseItsFirstPiece` and `ALonePieceLacksWhatOtherSwitchesCover`.
