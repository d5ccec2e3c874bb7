#pragma once

// Declares the messages of restart.proto, so that few files need its header.
namespace zinnia::proto {

class SavedAttachment;
class SavedGateway;
class SavedLink;
class SavedPath;

}  // namespace zinnia::proto
