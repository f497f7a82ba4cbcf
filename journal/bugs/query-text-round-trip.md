# A query's stored text compiled to another text

**Found by** `query_fuzz`, once, with a corpus from many earlier runs.

**How it showed.** For one mutated file of templates, a query and the compilation of its own `text` were not the same bytes. That input was lost. The first guess, that it took an odd file, was wrong: `query a = slow_connections(10.0.0.0/8);` breaks the same check.

**Cause.** A revised stock template is written out in a query's text, under a comment. The compiler knew the stock template by its address, so the copy in that text counted as the user's own, and lost the comment. The steps were the same, and so were the answers.

**Fix.** A revised stock template is known by its text.

**Test.** `Compile.TheTextOfACallOfAStockTemplateIsItsOwnText`, which failed before. The call is also a seed of the fuzzer now.
