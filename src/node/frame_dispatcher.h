#pragma once

#include "node/endpoint_registry.h"
#include "node/rtt_prober.h"
#include "tunnel/inbox.h"

namespace zinnia {

// Passes each message of a datagram to its endpoint as it arrives. The endpoint stores it and
// enqueues its work, so all that arrives before a slice's turn forms one batch.
class FrameDispatcher final : private Inbox::Receiver {
 public:
  FrameDispatcher(SwitchContext& context, const EndpointRegistry& endpoints, RttProber& rtt_prober,
                  DropCounters& drops);

  Inbox& get_inbox() { return inbox_; }

 private:
  SliceCipher* find_cipher(SliceId slice_id) override;
  void handle_section(SliceId slice_id, const SectionOrigin& origin, Bytes messages,
                      Time now) override;

  Inbox inbox_;
  const EndpointRegistry& endpoints_;
  RttProber& rtt_prober_;
  DropCounters& drops_;
};

}  // namespace zinnia
