# Planning a large request

**Found by** a tester, on real processes. A dry run of 2,000 queries beside 400 running ones had no answer after 60 s. The client had asked each planner in turn, and all three went on planning after it left.

## Causes

These are from reading the code, but for the last, which a profile showed.

- Each query that did not fit was tried alone, in each of up to 20 forms. Each try lays out all queries, so the time grew with the square of the request.
- All forms of each query were priced at the start, though most queries fit in their first.
- Nothing told the planner that the client had gone.
- 36% of the time for changes to 2,000 queries went to testing each of the 4,096 values of `tcp.flags`, for each table.

## Changes

- A request is tried whole, then with its needs cut evenly. Only then are its queries searched, in passes of at most 150 layouts. Queries that need no new table go first.
  Once 16 queries that need the same tables have failed, the dearer ones are passed over. One is enough where units are short.
- Other forms are priced only if the best ones do not all fit.
- The server looks every 250 ms whether a waiting client has closed its connection. A dry run or a rehearsal then stops before its next query or layout.
  A client that sent `Connection: close` is exempt, as it may shut its own side and still wait.
- A test of all the flags sets its ranges at once.

The tester's request now has its verdicts in 3 s on four busy cores, and the planners are idle afterwards. The changes were not timed apart.

## What failed

- Passing over all dearer queries after one miss refused five first queries of `kestrel-1000`.
- Tuples were booked for all of a pass's queries before any was laid out, so those that found no room would have shut out others. Their tuples now go to the next.

## What is left

A layout takes time in proportion to all the plan's prefixes, as regions and lookups are built anew for each try. A hundred queries of 2,000 prefixes each, which do not all fit, used to time out.
They took 19 s on a busy machine when one miss was enough. The profile is flat over cutting regions, sorting prefixes and counting lookup entries. Keeping the tables that a try does not change would save most of that.
