# A webhook URL that `init` accepted kept every planner from running

**Found by.** A new independent model tester of the clients (`webhook_url_stops_planners`).

**How it showed.** An `@` in the login was enough.

**Cause.** The settings checked only the URL's first letters.

**Fix.** The settings and the planner use one parser, so the error comes at once and names the line.

**Test.** `Config.RefusesValuesOfTheWrongKindOrSize`.

**Later,** the tester `r-clients` found that port 99999 passed. Boost.URL 1.81 sees an overflow only if the wrapped number is smaller, so posts
would have gone to port 34463. The port's text is now parsed as a number. The test of bad URLs in `config_test.cc` has the case.
