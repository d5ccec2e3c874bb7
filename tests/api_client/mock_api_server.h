#pragma once

#include <httplib.h>

#include <deque>
#include <map>
#include <mutex>
#include <set>
#include <string>
#include <thread>
#include <vector>

namespace zinnia {

// An HTTP server on a free loopback port that records requests and returns scripted replies.
class MockApiServer {
 public:
  MockApiServer() {
    server_.new_task_queue = [] { return new httplib::ThreadPool(2); };
    server_.set_tcp_nodelay(true);
    const auto handler = [this](const httplib::Request& request, httplib::Response& response) {
      handle_request(request, response);
    };
    server_.Get(".*", handler).Put(".*", handler).Post(".*", handler).Delete(".*", handler);
    port_ = server_.bind_to_any_port("127.0.0.1");
    thread_ = std::thread([this] { server_.listen_after_bind(); });
    while (!server_.is_running()) {
      std::this_thread::yield();
    }
  }
  ~MockApiServer() {
    server_.stop();
    thread_.join();
  }

  std::string get_endpoint() const { return "127.0.0.1:" + std::to_string(port_); }

  // Queues a reply for `route`, which is "METHOD TARGET". The last reply of a route repeats. A
  // route without replies gets status 404 and no body.
  void add_reply(const std::string& route, std::string body, int status = 200) {
    const std::lock_guard lock(mutex_);
    replies_[route].emplace_back(status, std::move(body));
  }

  void set_delay(const std::string& route, std::chrono::milliseconds delay) {
    const std::lock_guard lock(mutex_);
    delays_[route] = delay;
  }

  std::vector<std::string> get_routes() const {
    const std::lock_guard lock(mutex_);
    return routes_;
  }

  std::string get_request_body(size_t index) const {
    const std::lock_guard lock(mutex_);
    return bodies_.at(index);
  }

  std::string get_request_header(size_t index, const char* name) const {
    const std::lock_guard lock(mutex_);
    const auto header = headers_.at(index).find(name);
    return header == headers_.at(index).end() ? "" : header->second;
  }

  size_t count_connections() const {
    const std::lock_guard lock(mutex_);
    return client_ports_.size();
  }

 private:
  void handle_request(const httplib::Request& request, httplib::Response& response) {
    const std::lock_guard lock(mutex_);
    routes_.push_back(request.method + " " + request.target);
    bodies_.push_back(request.body);
    headers_.push_back(request.headers);
    client_ports_.insert(request.remote_port);
    std::this_thread::sleep_for(delays_[routes_.back()]);
    auto& replies = replies_[routes_.back()];
    if (replies.empty()) {
      response.status = 404;
      return;
    }
    response.status = replies.front().first;
    response.set_content(replies.front().second, "application/json");
    if (replies.size() > 1) {
      replies.pop_front();
    }
  }

  httplib::Server server_;
  int port_ = 0;
  std::thread thread_;
  mutable std::mutex mutex_;
  std::map<std::string, std::deque<std::pair<int, std::string>>> replies_;
  std::map<std::string, std::chrono::milliseconds> delays_;
  std::vector<std::string> routes_;
  std::vector<std::string> bodies_;
  std::vector<httplib::Headers> headers_;
  std::set<int> client_ports_;
};

}  // namespace zinnia
