package host

import (
	"context"
	"sync"

	"golang.org/x/crypto/acme/autocert"
)

// files is the folder of ACME's account and certificates. What it can't write it keeps in memory, since
// autocert throws away a certificate that it can't save.
type files struct {
	dir autocert.DirCache

	mu      sync.Mutex
	unsaved map[string][]byte
	cause   error // of the last failure
}

func newFiles(dir string) *files {
	return &files{dir: autocert.DirCache(dir), unsaved: map[string][]byte{}}
}

func (f *files) Get(ctx context.Context, key string) ([]byte, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if data, ok := f.unsaved[key]; ok {
		return data, nil
	}
	return f.dir.Get(ctx, key)
}

func (f *files) Put(ctx context.Context, key string, data []byte) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.unsaved[key] = data
	f.save(ctx)
	return nil
}

func (f *files) Delete(ctx context.Context, key string) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	delete(f.unsaved, key)
	return f.dir.Delete(ctx, key)
}

// retry writes what is unsaved.
func (f *files) retry(ctx context.Context) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.save(ctx)
}

// save needs mu.
func (f *files) save(ctx context.Context) {
	for key, data := range f.unsaved {
		if err := f.dir.Put(ctx, key, data); err != nil {
			f.cause = err
		} else {
			delete(f.unsaved, key)
		}
	}
}

// failure says why something is unsaved, or returns nil.
func (f *files) failure() error {
	f.mu.Lock()
	defer f.mu.Unlock()
	if len(f.unsaved) == 0 {
		return nil
	}
	return f.cause
}
