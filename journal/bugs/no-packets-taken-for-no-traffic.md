# No packets was taken for no traffic

**Found by** the `inputs` tester. Each case gave `exact` windows that were empty or short.

| find | cause | fix | test |
|---|---|---|---|
| `empty_piece_hides_gap`, `missing_piece_unmarked` | Pieces without packets sorted last, and any neighbouring number hid a gap. | `piece_gaps.cc` walks the names between each two pieces. | `APieceWithoutPacketsIsPlacedByItsName`, `AMissingPieceIsFoundInEveryKindOfRotation` |
| `rotation_during_replay` | Pieces were opened again by name, and checked only at their end. | The times of the records at the ends of each window are checked. | `APieceThatIsReplacedIsAnErrorBeforeItsWindowEnds` |
| `deleted_pieces_forgotten` | A switch indexed its folder afresh. | The cluster file and the process keep the capture's extent. | `WhatHasGoneSinceAnEarlierReadingIsLacking` |
| `growing_capture_ignored` | Sizes were never looked at again. | They are, for the windows from the last packet on. | `ACaptureThatGrowsLacksWhatFollowsItsLastPacket` |
| `drops_at_the_end_unmarked` | dumpcap's statistics read as 1970. | Drops without a usable time may have gone on. | `RecordedDropsMarkTheWindowsThatTheyMayBeIn` |
| `damaged_stream_ignored` | zlib and libarchive ignore what follows a whole stream. | The whole file must be consumed. | `DamageNamesTheFileAndThePlace`, `captures_test.py` |
| `previous_after_long_loss` | The timeline skipped lost windows as empty. | It includes them. | `TheWindowsOfALongLossAreReplayed` |

Known before, and mended with them:

| bug | fix | test |
|---|---|---|
| A cut payload, or an unreadable frame, degraded nothing. | Both set the parser's cut bits. | `AFieldIsKnownToBeCutOrHasItsTrueValue`, `AFrameThatCannotBeReadMayHoldAnyPacket` |
| An archive or a subfolder of captures was left out. | An error. | `RefusesAFolderWithPacketsThatItWouldNotCount` |
| A simple packet block fell in window 0. | An error. | `RefusesAPacketWithoutATime` |
| Nanoseconds under the microsecond magic, or a tail of zeros, read as packets. | An error. | `DamageNamesTheFileAndThePlace` |

**What failed.** A pause between dated pieces was at first excused if it was shorter than a window, or if the pieces came at even steps. A tester of
the fix lost pieces in both ways, so now it takes both. The growth of any file with a like name also degraded a finished file that was replayed alone.

**What cannot be known.** A file does not say when its capture began or ended, so a lost last piece looks like a quiet link. Names do not give a
ring's length or a schedule of dates. There, only a pause that is out of the ordinary shows a missing piece, and an idle link may be doubted too,
apart from [between consecutive days](quiet-between-days.md).
