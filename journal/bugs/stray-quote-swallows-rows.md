# A stray quote in a table swallowed the next rows

**It showed** in a file with tabs and no quoting, where one note began with `"` and a later one ended with an inch mark. Three rows were read as one, and two customers over their limits had no row in an `exact` result.

**Cause.** Tabs got CSV's quoting, and the check for swallowed rows knew only quotes that stand alone in their cells.

| option | verdict |
|---|---|
| No quoting between tabs. | Excel's "Unicode text" quotes cells that have line breaks or quotes. |
| Refuse a cell whose lines each have a row's number of separators. | It refuses a postal address of two lines, which an existing test has, and misses rows that leave out their last cells. |
| Read a file with tabs with quoting, and again without if its quotes are not CSV's. | Chosen. A cell with both a line break and a tab counts as not CSV's. `"Acme" Ltd` no longer refuses such a file either. |

With commas or semicolons, the same mistake is refused if the lines have one width, and are either more than two or have an address or a number in the same column.

**Left:** two joined lines of a comma file that have different widths, or only text, cannot be told from a note.
