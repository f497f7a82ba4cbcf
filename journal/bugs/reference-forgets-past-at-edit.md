# The reference begins a new past at every edit (open)

Seed 3000700 of release 0.7.0's simulator edits a query that reads `earlier(busy, 18s, 6s)` into another with the same `busy`, and then calls six of its results wrong.

The product is right. [The manual](../../docs/reference/language.md#the-past) says that such an edit keeps the past. `reference::Schedule` gives every version a past of its own, so `check` and the simulator object to correct results after such an edit.

No fix was tried. The reference must work out by itself which columns of the `let` are used, as it may not share the planner's rule.
