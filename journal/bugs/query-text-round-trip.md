# A query's stored text compiled to another query (open)

**Found by** `query_fuzz`, once, with a corpus from many earlier runs.

**How it showed.** For one mutated file of templates, a query and the compilation of its own `text` were not the same bytes.

**Cause.** Not traced.

**Fix.** None was tried.

**Test.** None yet.
