// Breaks the rule that check_no_io.sh enforces, to show that the check can fail.

#include <sys/socket.h>

#include <chrono>

namespace zinnia {

int open_socket() { return socket(AF_INET, SOCK_DGRAM, 0); }
std::chrono::steady_clock::time_point read_time() { return std::chrono::steady_clock::now(); }

}  // namespace zinnia
