#pragma once

#include "node/test_fabric.h"
#include "tunnel/wire.h"

namespace zinnia::fuzz {

// Delivers `datagram` to node `to` after passing each message of its first frame to `edit_message`.
void inject_edited_messages(TestFabric& fabric, size_t to, Bytes datagram,
                            const std::function<void(MessageType, ByteVector&)>& edit_message);

}  // namespace zinnia::fuzz
