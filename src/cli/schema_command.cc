#include "allocate/allocation.h"
#include "base/proto_schema.h"
#include "cli/command.h"
#include "cli/terminal.h"
#include "etcd/etcd_health.h"
#include "fetch/kept_rows.h"
#include "node/restart_link.h"
#include "protocol/level.h"
#include "store/result_log.h"

namespace needlepoint::cli {

// These are in the encoding of base/wire.h, which no field can be added to.
struct Fixed {
  fetch::KeptWindow kept_window;
  store::Cursor cursor;
  etcd::GuardState guard_state;
};

// All that passes between two releases.
struct Roots {
  protocol::Message message;
  plan::Plan plan;
  allocate::Allocation allocation;
  node::restart::Message restart;
  Fixed fixed;
};

void AddSchemaCommand(CLI::App& program) {
  AddCommand(program, "schema", "Print the schema of the nodes' messages and plans",
             "needlepoint schema > needlepoint.proto", [] {
               proto::Schema schema;
               schema.Add<Roots>();
               return Print(fmt::format("// Level {}\n{}", protocol::BuildLevel(), schema.text()));
             });
}

}  // namespace needlepoint::cli
