// Times the least that any check of a file in the page cache can cost: loading each 64 bytes once.
//   cc -O2 -march=native floor.c && ./a.out FILE
#include <fcntl.h>
#include <immintrin.h>
#include <stdio.h>
#include <sys/mman.h>
#include <time.h>
#include <unistd.h>

enum { frame = 160 << 10 };
static char buffer[frame];

int main(int argc, char **argv) {
	int fd = open(argv[1], O_RDONLY);
	long size = lseek(fd, 0, SEEK_END), frames = size / frame;
	char *whole = mmap(0, size, PROT_READ, MAP_SHARED | MAP_POPULATE, fd, 0);
	const char *ways[] = {"loads", "loads with prefetch", "pread alone"};
	__m512i sum = {0};
	for (int way = 0; way < 6; way++) {
		clock_t began = clock();
		for (long i = 0; i < frames; i++) {
			long at = i * 7919 % frames * frame;
			if (way % 3 == 2) {
				pread(fd, buffer, frame, at);
				continue;
			}
			for (char *p = whole + at; p < whole + at + frame; p += 64) {
				if (way % 3) _mm_prefetch(p + 8192, _MM_HINT_T1);
				sum ^= _mm512_load_si512(p);
			}
		}
		printf("%-20s %.3f s/GB\n", ways[way % 3], (clock() - began) * 1e9 / CLOCKS_PER_SEC / size);
	}
	return sum[0] == 1;
}
