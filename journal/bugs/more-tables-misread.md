# Ditto marks and some networks without lengths were misread

**Found by** an independent model tester of the newest code, as leads.

**How it showed.** Two lone `"` in a column swallowed the rows between them. Networks without lengths each matched one host if one of them was not on a /24, had a length, or was an interface's address beside a mask. A cell of 3 MB was accepted.

**Cause.** The first is valid CSV. The check for networks needed every row to agree. The limit on a cell compared a `bool` with 1,024.

**Fix.** A cell of several lines that has just the separators of the rows that it would swallow is refused. So are addresses without lengths of which most end in zeros, or of which one begins the network of its mask.

**Test.** `DittoMarksSwallowNoRow`, `ACellHasALimit`, and more cases in `NetworksAreNotTakenForHosts`.

The first form also refused the one-line cell `"80,443,"`, as a new tester found.

**No fix is possible** for `1,500` before a spare column, which is the same bytes as the two cells 1 and 500, nor for a file that is cut off inside its last cell.
