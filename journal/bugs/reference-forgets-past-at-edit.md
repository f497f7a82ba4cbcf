# The reference began a new past at every edit

Seed 3000700 of release 0.7.0's simulator edits a query that reads `earlier(busy, 18s, 6s)` into another with the same `busy`, and then calls six of its results wrong. Seed 3100456 did the same at 80f0af72, and was first taken for a wrong bound.

The product is right. [The manual](../../docs/reference/language.md#the-past) says that such an edit keeps the past. `reference::Schedule` gave every version a past of its own, so `check` and the simulator objected to correct results after such an edit.

**Fixed.** `reference::LinkVersions` follows the manual's rule, and works out by itself which columns of the `let` are used, as it may not share the planner's code. Each earlier window is evaluated by the version that ran in it, so it has the table of that time.
`QueryWindows.AnEditKeepsThePastIfItReadsTheSameRows` and the two tests after it cover the rule.

**What failed.** The first version kept the past at every protocol level, and looked past a version that never ran. Seed 1000094 then failed: its cluster is at level 1, where no edit keeps the past. The simulator now goes by the level.

## Still open

These come from reading both rules, and no run has shown them.

- The reference begins a new past if a column that is used changes between text and numbers, or if `every` changes between none and the cluster's own length. The product keeps it.
- It does so too if an edit is undone before it takes effect, where the product keeps the past if the old version is still in the plan. It keeps the past of a query that is removed and added in one window, which the product does only on the same condition.
- It does not know which labels tokens are limited to, so it keeps the past when one of those changes.
