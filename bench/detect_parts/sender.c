// Sends paced UDP floods out of the interface `far`. Each line of its input is a flood's start, its
// seconds, its rate, its first address and its number of hosts. For each, it prints when the first
// packet left and how far it fell behind.
#define _GNU_SOURCE
#include <arpa/inet.h>
#include <linux/if_packet.h>
#include <net/if.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>
static struct { double start, seconds, rate, first, lag; unsigned to, hosts; long sent; } flows[999];
static double now(void) {
  struct timespec t;
  clock_gettime(CLOCK_REALTIME, &t);
  return t.tv_sec + t.tv_nsec / 1e9;
}
int main(void) {
  int count = 0, fd = socket(AF_PACKET, SOCK_RAW, 0);
  struct sockaddr_ll link = {.sll_family = AF_PACKET, .sll_ifindex = if_nametoindex("far")};
  if (bind(fd, (void*)&link, sizeof link)) return 1;
  setsockopt(fd, SOL_PACKET, PACKET_QDISC_BYPASS, &(int){1}, sizeof(int));
  while (count < 999 && scanf("%lf %lf %lf %u %u", &flows[count].start, &flows[count].seconds,
                              &flows[count].rate, &flows[count].to, &flows[count].hosts) == 5)
    ++count;
  unsigned char frame[60] = {2, 0, 0, 0, 0, 7, 2, 0, 0, 0, 0, 1, 8, 0, 0x45, 0, 0, 46, 0, 0, 0, 0,
                             64, 17, 0, 0, 203, 0, 113, 0, 0, 0, 0, 0, 0x9c, 0, 0, 9, 0, 26};
  unsigned char frames[64][60];
  struct iovec pieces[64];
  struct mmsghdr burst[64] = {0};
  for (int i = 0; i < 64; ++i) {
    pieces[i] = (struct iovec){memcpy(frames[i], frame, 60), 60};
    burst[i].msg_hdr = (struct msghdr){.msg_iov = &pieces[i], .msg_iovlen = 1};
  }
  for (int open = 1; open;) {  // It spins, as a virtual core is slow to wake.
    open = 0;
    for (int i = 0; i < count; ++i) {
      typeof(flows[0])* f = &flows[i];
      long all = f->seconds * f->rate;
      if (f->sent == all) continue;
      open = 1;
      double t = now(), lag = t - f->start - f->sent / f->rate;
      if (lag < (f->sent ? 5e-4 : 0)) continue;
      if (f->sent == 0) f->first = t;
      if (lag > f->lag) f->lag = lag;
      int n = 0;
      for (; n < 64 && f->sent < all && f->start + f->sent / f->rate <= t; ++n, ++f->sent) {
        unsigned to = htonl(f->to + random() % f->hosts);
        memcpy(frames[n] + 30, &to, 4);
        frames[n][29] = f->hosts > 1 ? to >> 24 : random();
      }
      if (sendmmsg(fd, burst, n, 0) != n) return 1;
    }
  }
  for (int i = 0; i < count; ++i) printf("%.6f %.6f\n", flows[i].first, flows[i].lag);
}
