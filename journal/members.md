# Members in the plan, and switches off the store

## The problem

Every switch held watches on etcd. With 1,000 of them the store never kept a leader. And the lists of nodes were
indexes into each process's own cluster file: nothing could join without a restart of everything, and a file that
listed one more switch gave exact results that left its traffic out.

## Plans through relays

Planners and stream nodes follow the plan log anyway, so they hand it on. The relay makes patches itself, against
whichever of its last eight programs a switch has. The store's patches would not do: a burst of changes replaces
plans faster than a switch 80 ms away can fetch them, and each miss would cost a whole program.

| a switch listens to | result |
|---|---|
| one stream node and one planner ("Give switches their plans through stream nodes and planners") | Both can be at fault at once, within what the promises allow: a plan was late in about 1 simulated run in 500. Stream nodes took in a message a second from each switch, outside their budget. |
| three planners, and stream nodes only while none serves | Chosen. No late plan in 1,500 runs. |

Stream nodes came first on the guess that three planners could not send a plan to 1,000 switches in time. That was
wrong. With 2,000 queries under churn (on 10 switches), a whole program was 219 KB and its 12 patches 73 bytes to 13 KB.
Only the start is heavy, so a relay sends at most 100 MB a second.

## Ids

A member's id is its index in lists that only grow, with the windows in which it serves. One plan thus also answers
for the windows that `previous` reads. A switch that changes its address or site gets a new id. Changing its entry
in place would let the old and the new process both answer under one id, and questions name tables by content, so
nothing would show which had.

A switch that only its own file lists could wait to be added, or ask. Waiting leaves its traffic out of exact
results until someone reads its log, so it asks. It first opens its source: when it joined first, 2 of 20 new
switches missed their first window on a busy machine, and afterwards none of 20.

Planning still numbers the serving stream nodes from 0; one layer converts ids to ranks and back. Filters on `switch` and
`site` are compiled to ids, so a new switch has them compiled again.

## Drained switches

A drained switch that saw part of a window gave exact counts that were too low. Counting it only when its window is whole
would need every round, reader and part of a query to agree on that, and to start again if it died in between.
It is now never counted, which the plan alone decides. The price: a drained switch that still carries traffic is not watched.

## Stored plans

Fields with tags, or a reader for each old layout, would need care for every field. The layout's hash already
changes with any type, and a planner then compiles the stored texts again, so only the JSON catalog had to learn the members.
Its price is that switches count nothing from their upgrade until a new planner leads.

## Details as built in c54366f8

### On many hosts

| if a node's own file | then |
|---|---|
| lacks other nodes, or lists them in another order | Nothing changes. Deleting an entry removes no node. `stream --id N` takes the file's entry N if that is this host's, or else stream node N's address, or else this host's only entry. So where one host has several units, renumber them. |
| gives it a name that no member has, gives a stream node a new address, or gives a switch a site that it never had | It joins with those, and its old self leaves at the same boundary. A drained switch stays drained. |
| gives a member switch another address | It stays out until `node add` moves it. |
| no longer gives a switch a site | The switch becomes its own site, unless `node add` gave it one that the file never named. |
| renames a switch | The old name leaves once the new one has answered at its address. The file must no longer list the old name, and the host needs a key for the new one. |
| puts a stream node with a new address in the place of one that still answers, or that the file also lists | It joins under a new id, and the other stays. |
| gives a switch the site that it had before `node add` gave it another | It runs at the new site. |
| lists it, though it was removed | It stays out until `node add`. |

## Details as built in 0.8.0

### A node's own file

If you leave other switches' entries out of a new switch's file, leave out their `[core_ports]`, `[sites]` and `[captures]` too. They look like its own under a former name, so it may refuse them.

| you | then |
|---|---|
| delete or reorder the entries of other switches and stream nodes | No member changes. If one host has several stream units, renumber them, because `--id N` means the file's entry N. |
| give a stream node a new address, or a switch a new site | The change takes effect at a window boundary. If the old stream node still answers, both are members. |
| rename a switch | It stays out until you [confirm the new name](../docs/operations/members.md#renaming-a-switch). |
| give a switch a new address | It stays out until you [move it](../docs/operations/members.md#moving-a-switch). |
| start a node that was removed | It stays out until `node add`. A switch does so at any address. |

A move needs `node add` because the cluster cannot tell a move from a cluster file that was copied by mistake. A new host that has the old host's address needs no command.
While a second process asks for a member's name, `status` reports it as a problem.

In a rename, the switch does not start while `[core_ports]`, `[sites]` or `[captures]` has only its old name, or a misspelt one.
Until the rename is confirmed, results name the old switch as missing, because a rename looks just like another switch that was given its address by mistake.

A switch is refused if it would make the filters on `switch` and `site` too large.
