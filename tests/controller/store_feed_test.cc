// RST-58: the event loop runs other tasks while it loads the store.

#include "controller/store_feed.h"

#include <fmt/format.h>
#include <gmock/gmock.h>

namespace zinnia::store_feed_test {
namespace {

using testing::ElementsAre;

class StoreFeedTest : public testing::Test {
 protected:
  // Returns the handlers' calls in each turn, until the progress reaches `revision`.
  std::vector<std::string> run_until_progress(kv::Revision revision) {
    std::vector<std::string> turns;
    const std::function<void()> end_turn = [&] {
      turns.push_back(std::exchange(calls, ""));
      progress == revision ? loop.stop() : loop.post_task(end_turn);
    };
    loop.post_task(end_turn);
    loop.run();
    return turns;
  }

  std::string calls;
  kv::Revision progress = 0;
  EventLoop loop;
  StoreFeed feed{
      loop,
      {.on_snapshot_entries =
           [this](auto&, auto entries) { calls += fmt::format("{} entries;", entries.size()); },
       .on_snapshot_end = [this](auto&) { calls += "end;"; },
       .on_changes = [this](auto changes) { calls += fmt::format("{} changes;", changes.size()); },
       .on_progress =
           [this](kv::Revision revision) { calls += fmt::format("at {};", progress = revision); }}};
  kv::WatchHandlers watch = feed.create_watch_handlers();
};

TEST_F(StoreFeedTest, ChangesAndProgressFollowASnapshotOfSeveralTurns) {
  const kv::Entry entry{"/zinnia/key", std::string(StoreFeed::kMaxTurnBytes / 2, 'x'), 1};
  watch.on_reload({.revision = 7, .entries = std::vector(5, entry)});
  watch.on_progress(7);
  watch.on_changes({{"/zinnia/key", std::nullopt, 8}});
  watch.on_progress(8);
  EXPECT_THAT(run_until_progress(8),
              ElementsAre("2 entries;", "2 entries;", "1 entries;end;at 7;1 changes;at 8;"));
}

TEST_F(StoreFeedTest, ATurnEndsBetweenTransactions) {
  std::vector<kv::Change> changes;
  for (const kv::Revision revision : {1, 2, 3}) {
    changes.insert(changes.end(), 1000, {"/zinnia/key", std::nullopt, revision});
  }
  watch.on_changes(changes);
  watch.on_progress(3);
  EXPECT_THAT(run_until_progress(3), ElementsAre("2000 changes;", "1000 changes;at 3;"));
}

}  // namespace
}  // namespace zinnia::store_feed_test
