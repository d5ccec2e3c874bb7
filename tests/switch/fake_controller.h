#pragma once

#include <gtest/gtest.h>

#include "transport/connection.h"
#include "zinnia/control.pb.h"

namespace zinnia {

// Accepts one switch at a time and records what its latest connection has carried.
struct FakeController {
  explicit FakeController(EventLoop& loop) {
    listener =
        create_listener(loop, {"127.0.0.1", 0}, [this](std::unique_ptr<Connection> accepted) {
          connection = std::move(accepted);
          ++connection_count;
          envelopes.clear();
          if (!is_paused) {
            connection->start({
                .on_message =
                    [this](Bytes bytes) {
                      EXPECT_TRUE(parse_message(bytes, envelopes.emplace_back()));
                    },
                .on_closed = [](const absl::Status& /*cause*/) {},
            });
          }
        }).value();
  }

  HostPort get_address() const { return {"127.0.0.1", listener->get_port()}; }

  // Connections accepted while this is set are never read.
  bool is_paused = false;
  int connection_count = 0;
  std::vector<proto::SwitchEnvelope> envelopes;
  std::unique_ptr<Connection> connection;
  std::unique_ptr<Listener> listener;
};

}  // namespace zinnia
