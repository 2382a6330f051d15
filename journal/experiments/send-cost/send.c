// What each way of sending a cached file costs a bare epoll server, with no HTTP and no store.
//
//   gcc -O2 -msse4.2 send.c -o send && ./send FILE WAY READERS BYTES_A_SECOND UNSENT SERVER_CORE CLIENT_CORE
//
// A rate of 0 is no limit, and an UNSENT of 0 leaves the kernel's 4 MB, as nginx does. The readers are
// those of slipway-lab serving, but discard what they get. See ../../send-cost.md.
#define _GNU_SOURCE
#include <fcntl.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <nmmintrin.h>
#include <sched.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/epoll.h>
#include <sys/mman.h>
#include <sys/sendfile.h>
#include <time.h>
#include <unistd.h>

enum { FRAME = 160 << 10, READ = 64 << 10 };
enum { SENDFILE, MAP_SENDFILE, SEALED, PREAD_WRITE, MAP_WRITE, VMSPLICE, ZEROCOPY, WRITE_ONLY, WAYS };
static const char *names[] = {"sendfile", "map-sendfile", "sealed", "pread-write", "map-write", "vmsplice", "zerocopy", "write-only"};

struct conn { int fd, pipe[2]; off_t at; long piped; };
static int way, file;
static char *map, buffer[FRAME];
static volatile unsigned long sink;

static double seconds(clockid_t clock) {
	struct timespec t;
	clock_gettime(clock, &t);
	return t.tv_sec + t.tv_nsec / 1e9;
}

static void crc(const char *data, long n) {
	const unsigned long *p = (const void *)data;
	unsigned long a = 0, b = 0, c = 0, third = n / 24;
	for (unsigned long i = 0; i < third; i++) {
		a = _mm_crc32_u64(a, p[i]);
		b = _mm_crc32_u64(b, p[third + i]);
		c = _mm_crc32_u64(c, p[2 * third + i]);
	}
	sink = a ^ b ^ c;
}

static void set(int fd, int level, int name, int value) { setsockopt(fd, level, name, &value, sizeof value); }

static void pin(int core) {
	cpu_set_t cores = {0};
	CPU_SET(core, &cores);
	sched_setaffinity(0, sizeof cores, &cores);
}

// send_some offers the socket a frame, or for the unchecked ways what nginx would.
static long send_some(struct conn *c, int unsent) {
	off_t at = c->at;
	long n;
	switch (way) {
	case MAP_SENDFILE:
		crc(map + at, FRAME);
		return sendfile(c->fd, file, &at, FRAME);
	case PREAD_WRITE:
		crc(buffer, pread(file, buffer, FRAME, at));
	case WRITE_ONLY:
		return write(c->fd, buffer, FRAME);
	case MAP_WRITE: // the second check would notice a change during the copy
		crc(map + at, FRAME);
		n = write(c->fd, map + at, FRAME);
		crc(map + at, FRAME);
		return n;
	case ZEROCOPY:
		crc(map + at, FRAME);
		while (recvmsg(c->fd, &(struct msghdr){0}, MSG_ERRQUEUE) >= 0) {}
		return send(c->fd, map + at, FRAME, MSG_ZEROCOPY);
	case VMSPLICE: // fresh pages, since nothing says when a socket has done with them
		if (c->piped == 0) {
			char *own = mmap(0, FRAME, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_POPULATE, -1, 0);
			crc(own, pread(file, own, FRAME, at));
			c->piped = vmsplice(c->pipe[1], &(struct iovec){own, FRAME}, 1, 0);
			munmap(own, FRAME);
		}
		if ((n = splice(c->pipe[0], 0, c->fd, 0, c->piped, SPLICE_F_NONBLOCK)) > 0) c->piped -= n;
		return n;
	}
	return sendfile(c->fd, file, &at, unsent ? FRAME : 2 << 20);
}

static void read_for_ever(struct sockaddr_in *server, int readers, double rate) {
	int *fds = calloc(readers, sizeof *fds);
	for (int i = 0; i < readers; i++) {
		fds[i] = socket(AF_INET, SOCK_STREAM, 0);
		if (rate) set(fds[i], SOL_SOCKET, SO_RCVBUF, READ), set(fds[i], IPPROTO_TCP, TCP_MAXSEG, 1448);
		if (connect(fds[i], (void *)server, sizeof *server)) exit(1);
	}
	double due = seconds(CLOCK_MONOTONIC), early;
	for (int i = 0; recv(fds[i], buffer, READ, MSG_WAITALL) > 0; i = (i + 1) % readers)
		if (rate && (early = (due += READ / rate / readers) - seconds(CLOCK_MONOTONIC)) > 1e-3) usleep(early * 1e6);
	exit(0);
}

int main(int argc, char **argv) {
	if (argc != 8 || (file = open(argv[1], O_RDONLY)) < 0) return 2;
	while (strcmp(names[way], argv[2])) if (++way == WAYS) return 2;
	int readers = atoi(argv[3]), unsent = atoi(argv[5]);
	off_t size = lseek(file, 0, SEEK_END), last = size - (4 << 20);
	map = mmap(0, size, PROT_READ, MAP_SHARED | MAP_POPULATE, file, 0);
	if (way == SEALED) {
		file = memfd_create("copy", MFD_ALLOW_SEALING);
		if (write(file, map, size) != size || fcntl(file, F_ADD_SEALS, F_SEAL_WRITE)) return 1;
	}
	struct sockaddr_in address = {AF_INET, 0, {htonl(INADDR_LOOPBACK)}};
	int listener = socket(AF_INET, SOCK_STREAM, 0), poller = epoll_create1(0);
	if (bind(listener, (void *)&address, sizeof address) || listen(listener, 4096)) return 1;
	getsockname(listener, (void *)&address, &(socklen_t){sizeof address});
	pid_t child = fork();
	pin(atoi(argv[child ? 6 : 7]));
	if (!child) read_for_ever(&address, readers, atof(argv[4]));
	for (int i = 0; i < readers; i++) {
		struct conn *c = calloc(1, sizeof *c);
		c->fd = accept4(listener, 0, 0, SOCK_NONBLOCK);
		c->at = random() % (last / FRAME) * FRAME;
		set(c->fd, IPPROTO_TCP, TCP_NODELAY, 1);
		set(c->fd, SOL_SOCKET, SO_ZEROCOPY, way == ZEROCOPY);
		if (way == VMSPLICE && (pipe(c->pipe) || fcntl(c->pipe[1], F_SETPIPE_SZ, FRAME) < 0)) return 1;
		epoll_ctl(poller, EPOLL_CTL_ADD, c->fd, &(struct epoll_event){EPOLLOUT, {c}});
	}
	double from = seconds(CLOCK_MONOTONIC) + 1.5, now, cpu = 0, bytes = 0;
	while ((now = seconds(CLOCK_MONOTONIC)) < from + 3) {
		if (now < from) cpu = seconds(CLOCK_PROCESS_CPUTIME_ID), bytes = 0;
		struct epoll_event events[64];
		for (int n = epoll_wait(poller, events, 64, 10); n-- > 0;) {
			struct conn *c = events[n].data.ptr;
			if (!(events[n].events & EPOLLOUT)) {
				while (recvmsg(c->fd, &(struct msghdr){0}, MSG_ERRQUEUE) >= 0) {}
				continue;
			}
			// A socket that runs low takes a whole frame, so nothing is read twice.
			if (unsent) set(c->fd, IPPROTO_TCP, TCP_NOTSENT_LOWAT, 1 << 30);
			long sent = send_some(c, unsent);
			if (unsent) set(c->fd, IPPROTO_TCP, TCP_NOTSENT_LOWAT, unsent);
			if (sent > 0) bytes += sent, c->at = (c->at + sent) % last;
		}
	}
	printf("%-13s %5.0f MB/s %.3f s/GB\n", names[way], bytes / 3e6, (seconds(CLOCK_PROCESS_CPUTIME_ID) - cpu) / bytes * 1e9);
	kill(child, SIGKILL);
}
