#pragma once

#include "reconciler/state/step.h"

namespace zinnia::reconciler {

// Has connected switches probe a site before its recovery discards state. A site that has only lost
// the controllers may have no tunnel to any of them, and still serve its slices.
class SiteCheck {
 public:
  // Adds the probes that are due to `messages`. Returns kAborted until the site has been silent for
  // long enough, and a refusal once it has answered.
  absl::Status check_silence(const Step& step, const std::string& site,
                             std::vector<OutgoingMessage>& messages);
  void handle_report(const Session& session, const proto::SwitchMessage& message);

 private:
  // The names of the probed switches, by address.
  std::map<uint64_t, std::string> targets_;
  Time end_time_ = kNever;
  Time next_probe_time_ = Time::min();
  size_t round_count_ = 0;
  // Empty until a target answers.
  std::string witness_name_;
  std::string reached_name_;
};

// `witness` is a noun phrase.
absl::Status refuse_site_recovery(const std::string& site, const std::string& witness,
                                  const std::string& reached_name);

}  // namespace zinnia::reconciler
