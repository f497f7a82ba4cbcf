# Public block lists could not be used as tables

**Found** by writing tables in the forms that such lists have. Each was refused with a message, and none was misread.

| form | before | now |
|---|---|---|
| One address on each line, and no header | refused | a table of one key |
| `192.0.2.0/24 ; SBL1`, below lines that begin with `;` | refused | read |
| Over ten lines of `#` above the header, which may itself be the last of them | refused | read |
| A last line such as `# END 5 entries`, or a row that is commented out | refused | skipped |
| An entry that comes twice | refused | kept once, if the rows are equal |
| Ranges, or networks with their lengths in another column | refused | still refused |

A line that begins with `#` is skipped only where it could not be a row: the first column is a key of addresses, or the line has no cell for the key. So `#12` in a column of ticket numbers stays a value.
A first version also skipped a row whose key was a spreadsheet's `#REF!`, and so lost a customer in silence. Such a row is refused, as before.
