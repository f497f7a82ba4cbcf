# Different headings with one name refused a table

**It showed** with NetBox's Chinese export: `VLAN` and `VLAN组` gave "two columns are named `VLAN`", though the query used neither.

**Cause.** A column's name keeps only the Latin letters and digits of its heading, and equal names were refused.

**Fix.** The heading that is written just as the name keeps it, and the others' columns are skipped. A query that uses a name which none has kept gets an error with both headings. Two equal headings are still refused.
To number the columns, as `VLAN_2`, was rejected: a reordered export would swap them in silence.
