// For tests: planners that serve the API on loopback, over a store in memory.
#pragma once

#include <gmock/gmock.h>

#include <boost/asio/post.hpp>
#include <boost/asio/read.hpp>
#include <boost/asio/write.hpp>
#include <future>
#include <thread>

#include "api/client.h"
#include "api/server.h"
#include "planner/test_planners.h"
#include "runtime/event_loop.h"

namespace needlepoint::api {

// The servers run on a thread of their own; tests play the clients.
class ServerTest : public testing::Test {
 protected:
  struct Process {
    Process(ServerTest& test, uint32_t index)
        : store(test.loop_, test.database_),
          node(test.cluster_, index, test.loop_, store, control::TestPlanner(test.cluster_)) {
      node.Start();
      server =
          Server::Create(test.loop_.io(), {"127.0.0.1", 0}, test.credentials_, test.local_tokens_)
              .value();
      NP_CHECK(server->Serve(node).ok());
    }
    planner::FaultyStore store;
    planner::PlannerNode node;
    std::unique_ptr<Server> server;
  };

  void Start() {
    control::PutFirstPlan(database_, cluster_);
    loop_.SetSender([this](protocol::NodeId to, const protocol::Message& pull) {
      if (!std::holds_alternative<protocol::Pull>(pull)) return;
      loop_.After(0, [=, this] {
        for (auto& one : planners_) {
          if (one) one->node.Receive(to, control::TellTime(pull, loop_.Now()), 0);
        }
      });
    });
    for (uint32_t i = 0; i < 2; ++i) {
      planners_.push_back(std::make_unique<Process>(*this, i));
      addresses_.push_back({"127.0.0.1", planners_.back()->server->port()});
    }
    thread_ = std::thread([this] { loop_.Run().IgnoreError(); });
  }

  void TearDown() override {
    if (!thread_.joinable()) return;
    OnLoop([this] { loop_.Stop(absl::CancelledError()); });
    thread_.join();
    loop_.Drain();
  }

  void OnLoop(const std::function<void()>& work) {
    std::packaged_task<void()> task(work);
    std::future<void> done = task.get_future();
    net::asio::post(loop_.io(), std::move(task));
    done.get();
  }

  void Commit(const std::vector<query::Result>& results) {
    OnLoop([&] { control::PutResults(database_, results); });
  }

  // For an output to post to.
  std::unique_ptr<HttpServer> Receiver(const std::function<void(Call, const Respond&)>& receive) {
    const auto screen = [](Call&) { return std::nullopt; };
    return HttpServer::Open(loop_.io(), {"127.0.0.1", 0}, nullptr, {screen, receive}).value();
  }

  std::unique_ptr<Client> Connect(std::string token = "") {
    return Client::Open({addresses_, credentials_, std::move(token)}).value();
  }

  net::asio::ip::tcp::socket Send(const std::string& bytes) {
    net::asio::ip::tcp::socket socket(client_io_);
    socket.connect({net::asio::ip::address_v4::loopback(), addresses_[0].port});
    net::asio::write(socket, net::asio::buffer(bytes));
    return socket;
  }

  // The whole response. Each of `headers` ends in CRLF.
  std::string Http(const std::string& line, const std::string& headers = "",
                   const std::string& body = "") {
    std::string request = line + " HTTP/1.1\r\nConnection: close\r\n" + headers;
    if (headers.find("Host:") == std::string::npos) request += "Host: localhost\r\n";
    if (!body.empty()) request += fmt::format("Content-Length: {}\r\n", body.size());
    net::asio::ip::tcp::socket socket = Send(request + "\r\n" + body);
    socket.shutdown(socket.shutdown_send);
    std::string response;
    net::ErrorCode closed;
    net::asio::read(socket, net::asio::dynamic_buffer(response), closed);
    return response;
  }

  runtime::EventLoop loop_{2};
  const Window first_ = loop_.Now() / Config().window_length;
  runtime::Cluster cluster_ = control::TestCluster(first_);
  std::filesystem::path credentials_;
  std::filesystem::path local_tokens_;
  store::MemoryDatabase database_;
  std::vector<std::unique_ptr<Process>> planners_;
  std::vector<net::Address> addresses_;
  net::asio::io_context client_io_;
  std::thread thread_;
};

}  // namespace needlepoint::api
