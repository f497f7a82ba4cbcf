# The source folders, and the published plan

## The problem

Release 0.6.0 had 19 source folders. Four held about 100 files and two or three jobs each, and `planner` stood beside `planning`.
A review traced one query's admission through 26 files of one folder, in which compiler passes and capacity policy were mixed.

One type tied the roles together. `Plan` carried fields marked "for planners only", among them every tap with its load and room.
So an edit of `tap.h` rebuilt 182 of 548 sources and changed what every stream node decodes. The stream node also called the optimizer
while it ran (`WorthOf`, `LeaderOf`, `MainLeafOf`), and sockets depended on the planner through the message list.

## The folders

Each large folder was split along its include graph, which gave 31. Only three includes of product code had to be cut: `plan.h` to `tap.h`,
`state_folder.cc` to `roles.h`, and `feed.cc` to `etcd_store.h`. The review had expected about 17; the others went away by leaving
`context.h` in `control`, and by letting `fetch` use `emulator`, for the in-process run that tests and benchmarks use.

Namespaces follow the folders, so a name says where it lives. Keeping the old namespaces would have saved the qualifiers, but
`planning::` would then have named three folders. No stored layout depends on a type's name, so the move changed no data.

`capture` and `live` are apart, though the review had one folder: they share only the frame parser.

## The plan

| option | for | against |
|---|---|---|
| Keep one type, and only move the three functions | No change of format. | Every node still decodes taps, and `tap.h` still rebuilds them all. |
| The planners' type inherits from the published one | No field is listed twice. | The encoder reads plain structs only. 0.6.0's plans would need a frozen copy of the old type, to keep their room in an upgrade. |
| **The planners keep their type, and publish a projection of it** | 0.6.0's stored state decodes as it is. The published type can change, or get a schema, by itself. | Eleven fields are listed twice, and each query's steps are stored twice. |

The third was chosen. `allocate::Allocation` is the former `Plan`, and `allocate::PlanOf` gives the `plan::Plan` that other nodes read.
What the stream node used to work out from taps is now four fields: `measured`, `late`, `worth` and `leader`. The build enforces it,
as `stream`, `switch` and `store` no longer see the headers of `allocate` or `split`.

A plan's head names the two layouts apart, and a planner rebuilds the plans if either is not its own. A store that 0.6.0 wrote is
recorded in `src/sim/testdata`, and both the upgrade test and the test of former plans read it.
