package serving

import (
	"context"
	cryptorand "crypto/rand"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"sort"
	"strconv"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/harborline/slipway/cmd/slipway-lab/internal/cluster"
	"github.com/harborline/slipway/internal/base/units"
)

// CacheOptions says what traffic to give a cache that has a tenth of the tree's size.
type CacheOptions struct {
	Binary, Dir string
	Size        units.Bytes
	Files       int
	// Skews are Zipf exponents. Each gets Runs runs, on an empty cache and with the ranks drawn anew.
	Skews []float64
	Runs  int
	// Traffic is how many times the tree's size a run reads.
	Traffic float64
	// Listed reads through a redirector, which has two mirrors beside the cache. After each run, each kind is then killed Kills times.
	Listed bool
	Kills  int
}

const (
	cacheReaders = 16
	// A run has so many publishes, each of which replaces a file in replacedShare.
	cachePublishes = 20
	replacedShare  = 1000
)

// summedFile is a published file. There are too many to map.
type summedFile struct {
	path string
	size int
	sum  [sha256.Size]byte
}

// cacheBench is an origin, and the files of its newest version.
type cacheBench struct {
	CacheOptions
	cluster *cluster.Cluster
	tree    string
	web     *http.Client

	mu      sync.RWMutex
	version uint64
	files   []summedFile
}

// RunCache prints how many bytes a cache sends for each that it fetches. It fails at the first wrong byte.
func RunCache(ctx context.Context, o CacheOptions, out io.Writer) (err error) {
	if o.Runs < 1 || o.Size < 100e6 || o.Files < 1 || o.Traffic <= 0 {
		return errors.New("give at least one run, one file, 100MB and some traffic")
	}
	if o.Dir, err = os.MkdirTemp(o.Dir, "slipway-lab-"); err != nil {
		return err
	}
	defer os.RemoveAll(o.Dir)
	b := &cacheBench{CacheOptions: o, tree: filepath.Join(o.Dir, "tree"), web: &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: cacheReaders}}}
	if b.cluster, err = cluster.Init(ctx, cluster.Options{Binary: o.Binary, Dir: o.Dir, Logs: o.Dir, Origins: []string{originAddress}, Retention: time.Hour}); err != nil {
		return err
	}
	defer b.cluster.Close()
	if err := b.cluster.StartOrigins(); err != nil {
		return err
	}
	for left := int(o.Size); left > 0; {
		size := 1 + int(float64(o.Size)/float64(o.Files)*min(math.Exp(1.5*rand.NormFloat64()-1.125), 200)) // log-normal
		f, err := b.newFile(fmt.Sprintf("pool/%d/%x", rand.N(200), rand.Uint64()), size)
		if err != nil {
			return err
		}
		b.files = append(b.files, f)
		left -= size
	}
	if err := b.publish(ctx, b.files); err != nil {
		return err
	}
	run, columns := b.run, fmt.Sprintf("%12s%8s%10s%10s", "best fixed", "MB/s", "CPU s/GB", "peak MiB")
	if o.Listed {
		fleet, err := b.startListedFleet(ctx)
		if err != nil {
			return err
		}
		run, columns = fleet.run, fmt.Sprintf("%15s", "of all bytes")
	}
	fmt.Fprintf(out, "%d files in %v\n%6s%12s%12s%s\n", len(b.files), o.Size, "skew", "from empty", "last half", columns)
	for _, skew := range o.Skews {
		for range o.Runs {
			if err := run(ctx, skew, out); err != nil {
				return err
			}
		}
	}
	return nil
}

func (b *cacheBench) newFile(name string, size int) (summedFile, error) {
	content := make([]byte, size)
	_, _ = cryptorand.Read(content) // never fails
	f := summedFile{fmt.Sprintf("%s_%x_all.deb", name, rand.Uint32()), size, sha256.Sum256(content)}
	path := filepath.Join(b.tree, f.path)
	return f, errors.Join(os.MkdirAll(filepath.Dir(path), 0o755), os.WriteFile(path, content, 0o644))
}

func (b *cacheBench) publish(ctx context.Context, files []summedFile) error {
	version, err := b.cluster.Version(ctx, "publish", b.tree)
	b.mu.Lock()
	defer b.mu.Unlock()
	b.version, b.files = version, files
	return err
}

// replaceSome publishes new files in place of some, with the same sizes and ranks.
func (b *cacheBench) replaceSome(ctx context.Context) error {
	files := slices.Clone(b.files)
	for range 1 + len(files)/replacedShare {
		i := rand.N(len(files))
		if err := os.Remove(filepath.Join(b.tree, files[i].path)); err != nil {
			return err
		}
		name, _, _ := strings.Cut(files[i].path, "_")
		f, err := b.newFile(name, files[i].size)
		if err != nil {
			return err
		}
		files[i] = f
	}
	return b.publish(ctx, files)
}

// zipfTraffic is one run's.
type zipfTraffic struct {
	draw func() (rank int)
	// perRound is how many reads go with each publish.
	perRound  int
	bestFixed float64
}

// newTraffic draws the files' ranks anew.
func (b *cacheBench) newTraffic(skew float64) zipfTraffic {
	rand.Shuffle(len(b.files), func(i, j int) { b.files[i], b.files[j] = b.files[j], b.files[i] })
	odds := make([]float64, len(b.files)) // of this rank or a better one
	var total, traffic, bestHits float64
	room := int(b.Size / 10)
	for i, f := range b.files {
		weight := math.Pow(float64(i+1), -skew)
		total += weight
		odds[i] = total
		traffic += weight * float64(f.size)
		if room -= f.size; room >= 0 {
			bestHits = traffic
		}
	}
	return zipfTraffic{
		draw:     func() int { return sort.SearchFloat64s(odds, rand.Float64()*total) },
		perRound: int(b.Traffic * float64(b.Size) / (traffic / total) / cachePublishes), bestFixed: traffic / (traffic - bestHits),
	}
}

func (b *cacheBench) run(ctx context.Context, skew float64, out io.Writer) error {
	traffic := b.newTraffic(skew)
	cache := b.cluster.AddCache("cache", mirrorAddress, "--size", strconv.FormatUint(uint64(b.Size/10), 10)+"B")
	defer os.RemoveAll(cache.Data)
	defer cache.Kill()
	if err := cache.Serve(ctx, mirrorAddress); err != nil {
		return err
	}
	began := time.Now()
	half, end, err := b.play(ctx, cache.URL, traffic.perRound, func(ctx context.Context) error {
		_, err := b.read(ctx, b.web, cache.URL, traffic.draw())
		return err
	})
	if err != nil {
		return err
	}
	usage := cache.Usage()
	fmt.Fprintf(out, "%6.2f%12.2f%12.2f%12.2f%8.0f%10.2f%10d\n", skew, end.Sent/end.Fetched, (end.Sent-half.Sent)/(end.Fetched-half.Fetched),
		traffic.bestFixed, end.Sent/1e6/time.Since(began).Seconds(), usage.CPU.Seconds()/end.Sent*1e9, usage.PeakRSS>>20)
	return nil
}

// play does a job so many times beside each publish, and returns a cache's counters after half of them and after all.
func (b *cacheBench) play(ctx context.Context, cache string, times int, job func(context.Context) error) (half, end counters, _ error) {
	for round := range cachePublishes {
		group, reading := errgroup.WithContext(ctx)
		group.SetLimit(cacheReaders + 1)
		group.Go(func() error { return b.replaceSome(reading) })
		for range times {
			group.Go(func() error { return job(reading) })
		}
		if err := errors.Join(group.Wait(), end.read(ctx, b.web, cache)); err != nil {
			return half, end, err
		}
		if round < cachePublishes/2 {
			half = end
		}
	}
	return half, end, nil
}

// read checks the file of a rank in the newest version, and returns its size. A redirector is asked for that version by number, since it may not offer it yet.
func (b *cacheBench) read(ctx context.Context, web *http.Client, server string, rank int) (size int, _ error) {
	b.mu.RLock()
	version, f := b.version, b.files[rank]
	b.mu.RUnlock()
	got, err := cluster.Get(ctx, web, fmt.Sprintf("%s/v/%d/%s", server, version, f.path))
	if err == nil && sha256.Sum256(got) != f.sum {
		err = errWrong
	}
	return len(got), err
}

type counters struct {
	Sent    float64 `json:"sent_bytes"`
	Fetched float64 `json:"fetched_bytes"`
}

func (c *counters) read(ctx context.Context, web *http.Client, server string) error {
	status, err := cluster.Get(ctx, web, server+"/status")
	if err != nil {
		return err
	}
	return json.Unmarshal(status, c)
}
