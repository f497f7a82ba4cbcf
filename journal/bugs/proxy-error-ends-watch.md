# Behind a proxy, one dead planner ended `watch` and failed commands

**Found by** an independent model tester (connectors), with `proxy_error_ends_watch`.

**How it showed.** With nginx before each planner, commands exited with `HTTP 502` though two planners were up, and a connected `watch` ended.

**Cause.** `ParseError` made an unknown error of any status that a planner never sends, and those are not tried again.

**Fix.** 408, and any 5xx that is not a planner's own, count as no answer. They are not taken for timeouts, as a quick 504 would then double the client's patience in each round. A 502 does not replace another planner's reason in the final message. The page showed a JSON syntax error for such an answer, and now names the proxy.

**Cost.** A command that is pointed at some other server which answers 500 fails only at its timeout.

**Test.** `ParseError.TakesAProxysErrorForNoAnswer`.
