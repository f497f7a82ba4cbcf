#include "api/postgres_connection.h"

#include <libpq-fe.h>
#include <poll.h>

#include "net/trace_clock.h"
#include "query/result.h"

namespace needlepoint::api {
namespace {

constexpr Nanos kStatementPatience = 60 * kSecond;
// A planner that stalls between two statements holds the locks that its successor needs.
constexpr Nanos kLongestPauseInTransaction = 10 * kSecond;
constexpr int kStopCheckMilliseconds = 50;
constexpr std::string_view kInsufficientPrivilege = "42501";

absl::Status FirstLineOf(std::string_view message) {
  return absl::UnavailableError(query::EscapeText(message.substr(0, message.find('\n'))));
}

}  // namespace

PostgresConnection::PostgresConnection(std::string url, std::stop_token stop)
    : url_(std::move(url)), stop_(std::move(stop)), connection_(nullptr, PQfinish) {}

std::string PostgresConnection::role() const {
  const std::unique_ptr<PQconninfoOption, void (*)(PQconninfoOption*)> options(
      PQconninfoParse(url_.c_str(), nullptr), PQconninfoFree);
  for (const PQconninfoOption* one = options.get(); one && one->keyword; ++one) {
    if (one->val && std::string_view(one->keyword) == "user") return one->val;
  }
  return "";
}

absl::Status PostgresConnection::Failure() const {
  return FirstLineOf(PQerrorMessage(connection_.get()));
}

absl::Status PostgresConnection::Open() {
  // libpq's own message would quote the password.
  PQconninfoOption* parsed = PQconninfoParse(url_.c_str(), nullptr);
  if (parsed == nullptr) return BadInput("its URL is malformed, or has an unknown parameter");
  PQconninfoFree(parsed);
  // The URL overrides those before it.
  const std::array<const char*, 6> names = {"connect_timeout", "tcp_user_timeout",
                                            "application_name", "dbname", "client_encoding"};
  const std::array<const char*, 6> values = {"3", "20000", "needlepoint", url_.c_str(), "UTF8"};
  connection_.reset(PQconnectdbParams(names.data(), values.data(), /*expand_dbname=*/1));
  if (PQstatus(connection_.get()) != CONNECTION_OK || PQsetnonblocking(connection_.get(), 1) != 0) {
    absl::Status failure = Failure();
    connection_.reset();
    return failure;
  }
  return absl::OkStatus();
}

bool PostgresConnection::Send(const char* sql, const std::vector<std::string>& parameters) {
  // Without a limit, the server would go on with what this side has given up, once for each try.
  // It holds for one transaction, as a pooler may give the connection to another client after that.
  static const std::string kSettings = fmt::format(
      "SELECT set_config('statement_timeout', '{}', true), "
      "set_config('idle_in_transaction_session_timeout', '{}', true), "
      "set_config('client_min_messages', 'error', true)",
      kStatementPatience / kMillisecond, kLongestPauseInTransaction / kMillisecond);
  PGconn* connection = connection_.get();
  if (parameters.empty()) return PQsendQuery(connection, (kSettings + "; " + sql).c_str()) == 1;
  std::vector<const char*> values(parameters.size());
  std::ranges::transform(parameters, values.begin(), [](auto& text) { return text.c_str(); });
  const auto send = [&](const char* statement, size_t count) {
    return PQsendQueryParams(connection, statement, static_cast<int>(count), nullptr, values.data(),
                             nullptr, nullptr, 0) == 1;
  };
  // A pipeline is one transaction, and one round trip, so a planner that stalls holds no lock.
  return PQenterPipelineMode(connection) == 1 && send(kSettings.c_str(), 0) &&
         send(sql, values.size()) && PQpipelineSync(connection) == 1;
}

absl::Status PostgresConnection::Run(const char* sql, const std::vector<std::string>& parameters) {
  absl::Status status = Send(sql, parameters) ? AwaitResults() : Failure();
  if (!status.ok()) connection_.reset();
  return status;
}

absl::StatusOr<std::optional<std::string>> PostgresConnection::Ask(
    const char* sql, const std::vector<std::string>& parameters) {
  NP_RETURN_IF_ERROR(Run(sql, parameters));
  return answer_;
}

absl::Status PostgresConnection::AwaitResults() {
  PGconn* connection = connection_.get();
  const Nanos deadline = net::SteadyNow() + kStatementPatience;
  while (!stop_.stop_requested() && net::SteadyNow() < deadline) {
    const int unsent = PQflush(connection);
    if (unsent < 0 || PQconsumeInput(connection) == 0) return Failure();
    while (PQisBusy(connection) == 0) {
      const std::unique_ptr<PGresult, void (*)(PGresult*)> result(PQgetResult(connection), PQclear);
      if (!result && PQpipelineStatus(connection) == PQ_PIPELINE_OFF) return absl::OkStatus();
      if (!result) continue;  // That was one statement's last.
      if (PQresultStatus(result.get()) == PGRES_PIPELINE_SYNC) {
        return PQexitPipelineMode(connection) == 1 ? absl::OkStatus() : Failure();
      }
      const std::string_view error = PQresultErrorMessage(result.get());
      const char* state = PQresultErrorField(result.get(), PG_DIAG_SQLSTATE);
      if (state != nullptr && state == kInsufficientPrivilege)
        return absl::PermissionDeniedError(FirstLineOf(error).message());
      if (!error.empty()) return FirstLineOf(error);
      answer_.reset();
      if (PQntuples(result.get()) > 0) answer_ = PQgetvalue(result.get(), 0, 0);
    }
    pollfd socket{PQsocket(connection), static_cast<int16_t>(POLLIN | (unsent > 0 ? POLLOUT : 0))};
    poll(&socket, 1, kStopCheckMilliseconds);
  }
  return absl::DeadlineExceededError(
      fmt::format("no answer in {} s", kStatementPatience / kSecond));
}

}  // namespace needlepoint::api
