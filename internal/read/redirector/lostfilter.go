package redirector

import "sync/atomic"

// A lostFilter has a bit for each key that any version of a history has lost, so that a search for another looks at no version.
// With 2 million keys, 6% of others have their bit set too.
type lostFilter [1 << 19]atomic.Uint64

func newLostFilter(versions []*retained) *lostFilter {
	f := new(lostFilter)
	for _, v := range versions {
		f.add(v.Lost)
	}
	return f
}

func (f *lostFilter) place(key uint64) (*atomic.Uint64, uint64) {
	return &f[key/64%uint64(len(f))], 1 << (key % 64)
}

func (f *lostFilter) add(keys []uint64) {
	for _, key := range keys {
		word, bit := f.place(key)
		word.Or(bit)
	}
}

func (f *lostFilter) mayHave(key uint64) bool {
	word, bit := f.place(key)
	return word.Load()&bit != 0
}
