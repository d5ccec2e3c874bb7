#!/bin/bash
# usage: check_no_io.sh ARCHIVE...
# Fails if an archive refers to a socket, file, thread, clock or entropy function.
set -euo pipefail

readonly C_FUNCTIONS=(
  socket socketpair bind listen accept4? connect getaddrinfo 'send(to|m?msg|file)?'
  'recv(from|m?msg)?' 'epoll_\w+' 'p?poll' 'p?select' eventfd 'timerfd_\w+' ioctl syscall
  '(f|fd)?open(at|dir)?' creat 'p?(read|write)v?' 'f(read|write|gets|putc|sync)' 'f?puts'
  'v?f?printf' '[fl]?stat' unlink rename mkdir mmap getenv
  'v?fork' 'exec[lv]p?e?' 'posix_spawnp?' system popen pthread_create 'pthread_(mutex|cond)_\w+'
  time clock clock_gettime gettimeofday '(clock_nano|nano|u)?sleep'
  getrandom getentropy 'RAND_\w+' 'rand(om)?'
)
readonly CPP_NAMES=(
  'std::chrono::.*_clock::now' 'std::(thread|condition_variable|random_device)\b'
  'std::filesystem::([a-z_]+[([]|.*directory_iterator)'
  'std::basic_(filebuf|[io]?fstream)' 'std::(cin|cout|cerr|clog)\b' 'boost::asio::' 'spdlog::'
  'absl::\w+::(Now|GetCurrentTimeNanos|SleepFor)\b' 'random_internal::RandenPool'
  'fmt::\w+::vprint' 'zinnia::(EventLoop|Timer|Connection)::'
)
pattern=$(IFS='|' && echo " U ((__)?(${C_FUNCTIONS[*]})(64)?(_chk|_2)?\$|.*(${CPP_NAMES[*]}))")

symbols=$(nm --print-file-name --undefined-only --demangle "$@")
if grep -E "$pattern" <<<"$symbols"; then
  echo "A protocol core refers to the I/O functions above." >&2
  exit 1
fi
