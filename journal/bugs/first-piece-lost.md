# The loss of a capture's first pieces was not always marked

**Found by** the `t-clients` tester, an independent model (`editcap_first_piece`, `lone_piece_unmarked`, `wrapped_ring_unmarked`).

**It showed** as `exact` windows with half of their packets, if the piece `_00000_` of `editcap -c` was empty or cut, if only one later piece of a switch was left, or if a ring had overwritten its first pieces.

**Cause.** Such counts were taken to start at 1, as `dumpcap`'s do. A piece that was alone lost its number when the folder was listed. In a ring, only a hole was looked for.

**Fix.** A count starts at the lowest number that is there, or else at the usual one. Beside other switches a lone piece keeps its number.
By itself it stays exact: the replay then begins with it, as with any one file. A ring that has wrapped around lacks all before its oldest packet. One of two pieces was still taken for logrotate's (`ring_of_two`, by `r-inputs`), whose numbers follow a dot.

**Without the file `_00000_`,** the pieces were still taken for all of `dumpcap`'s. The hope was that the headers tell the two apart, but `editcap` copies them byte for byte, with the name "Dumpcap",
and neither writes statistics. Three things do: `editcap` names a piece for the second of its first record, in some time zone; it cuts at an exact count or interval; and its pcapng files name some program.
Pieces that fit all three are now taken to count from 0. Real pieces of `editcap -c` and `-i` did, and real rings of `dumpcap -b duration` and `-b filesize` on a busy link stayed exact.

**Cost.** A ring of `dumpcap` can fit too, with `-b packets` or only a few pieces, if the link was busy when it began. Its first window is then degraded, and that one does lack the packets from before the capture.

**Tests.** `CapturesTest.ACountThatStartsAtZeroMayLoseItsFirstPiece`, `PiecesAsEditcapCutsThemLackTheFileNumberedZero`, `ALonePieceLacksWhatOtherSwitchesCover`, and the rings of `AMissingPieceIsFoundInEveryKindOfRotation`, which had expected the wrong answer.
