package farm

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/harborline/slipway/cmd/slipway-lab/internal/sample"
	"github.com/harborline/slipway/internal/base/delay"
)

type row struct {
	name, about string
	sideBySide  bool
	measure     func(*farm, context.Context) (string, error)
}

var rows = []row{
	{"steady", "publishers without pause, each adding 20 kB at a time", false, (*farm).steady},
	{"burst", "publishers that all start at one moment", false, (*farm).burst},
	{"region-down", "the same, with the nearer follower cut off", false, (*farm).regionDown},
	{"staged", "as many add to one stage, and an indexer lands it", false, (*farm).staged},
	{"small", "a lone publish of 20 kB, from beside the leader", false, (*farm).small},
	{"fix", "the same with 1 MB", false, (*farm).fix},
	{"routine", "the same with 10 MB", false, (*farm).routine},
	{"everywhere", "10 MB, until every node offers it", false, (*farm).everywhere},
	{"leader-lost", "10 MB, from when the leader is killed", false, (*farm).leaderLost},
	{"kill-leader", "10 MB, with the leader killed at some moment of the publish", false, striking(strike{sites: []int{home}})},
	{"freeze-leader", "the same, with the leader frozen", false, striking(strike{sites: []int{home}, freeze: true})},
	{"kill-follower", "the same, with the nearer follower killed", false, striking(strike{sites: []int{near}})},
	{"freeze-follower", "the same, with that follower frozen", false, striking(strike{sites: []int{near}, freeze: true})},
	{"restart-two", "the same, with the leader and that follower killed and started at once", false, striking(strike{sites: []int{home, near}, restart: true})},
	{"among-builders", "10 MB, while builders keep adding 3 MB to a stage", false, (*farm).amongBuilders},
	{"release", "10 MB, while a burst of builders add 25 files each to a stage, which then lands", false, (*farm).release},
	{"promotion", "a copy of very many files, by folder and by list, with no delay between the nodes", true, (*farm).promotion},
	{"side-by-side", "10 MB, with no delay between the nodes", true, (*farm).routine},
	{"silent", "a lone publish of 20 kB, with the farther follower frozen", false, (*farm).silent},
	{"beside-large", "small publishes while one of very many paths is under way", false, (*farm).besideLarge},
	{"failover", "from the leader's crash to the next acknowledgement, with a follower behind", false, (*farm).failover},
	{"import", "real packages against as many random bytes, with no delay between the nodes", true, (*farm).importPackages},
}

// Rows returns the rows' names.
func Rows() (names []string) {
	for _, r := range rows {
		names = append(names, r.name)
	}
	return names
}

// Describe gives each row a line.
func Describe() (text string) {
	for _, r := range rows {
		text += fmt.Sprintf("  %-15s %s\n", r.name, r.about)
	}
	return text
}

// build starts builders together. Each publishes once, and again for as long as more says, given how many it has made.
func (f *farm) build(ctx context.Context, builders, size int, more func(made int) bool) (sample.Spread, error) {
	times := make([][]sample.Seconds, builders)
	group, ctx := errgroup.WithContext(ctx)
	start := time.Now()
	for i := range builders {
		group.Go(func() error {
			late := sample.Of(time.Since(start)) // a busy machine's delay in starting a builder counts
			for len(times[i]) == 0 || more(len(times[i])) {
				took, err := f.publish(ctx, fmt.Sprint("builder-", i), size)
				if err != nil {
					return err
				}
				times[i] = append(times[i], late+took)
				late = 0
			}
			return nil
		})
	}
	err := group.Wait()
	return sample.Summarize(slices.Concat(times...)), err
}

func upTo(count int) func(int) bool { return func(made int) bool { return made < count } }

func (f *farm) steady(ctx context.Context) (string, error) {
	start := time.Now()
	before := f.nodes[home].Usage().CPU
	times, err := f.build(ctx, f.Steady, smallFile, func(int) bool { return time.Since(start) < f.For })
	took := time.Since(start).Seconds()
	cores := (f.nodes[home].Usage().CPU - before).Seconds() / took
	return fmt.Sprintf("%.1f a second; %v; the leader used %.2f cores", float64(times.Count)/took, times, cores), err
}

func (f *farm) burst(ctx context.Context) (string, error) {
	times, err := f.build(ctx, f.Burst, smallFile, upTo(1))
	return times.String(), err
}

func (f *farm) regionDown(ctx context.Context) (string, error) {
	heal, err := f.nodes[near].host.Mute(ctx)
	if err != nil {
		return "", err
	}
	result, err := f.burst(ctx)
	return result, errors.Join(err, heal())
}

func (f *farm) small(ctx context.Context) (string, error) {
	times, err := f.build(ctx, 1, smallFile, upTo(f.Count))
	return times.String(), err
}

func (f *farm) routine(ctx context.Context) (string, error) {
	times, err := f.build(ctx, 1, routineFile, upTo(f.Count))
	return times.String(), err
}

func (f *farm) fix(ctx context.Context) (string, error) {
	times, err := f.build(ctx, 1, fixFile, upTo(f.Count))
	return times.String(), err
}

func (f *farm) everywhere(ctx context.Context) (string, error) {
	var times []sample.Seconds
	for range f.Count {
		if _, err := f.publish(ctx, "builder-0", routineFile); err != nil {
			return "", err
		}
		last := f.acked[len(f.acked)-1]
		if err := f.awaitAll(ctx, last.version); err != nil {
			return "", err
		}
		times = append(times, sample.Of(time.Since(last.start)))
	}
	return sample.Summarize(times).String(), nil
}

func (f *farm) leaderLost(ctx context.Context) (string, error) {
	f.nodes[home].Kill()
	first, err := f.publish(ctx, "builder-0", routineFile)
	if err != nil {
		return "", err
	}
	later, err := f.routine(ctx)
	return fmt.Sprintf("%v with the election; then %s", first, later), errors.Join(err, f.nodes[home].Start())
}

func (f *farm) silent(ctx context.Context) (string, error) {
	f.nodes[far].Pause()
	defer f.nodes[far].Resume()
	delay.For(ctx, 6*time.Second) // publishers wait in full only for a member that the leader has missed for a while
	return f.small(ctx)
}

func (f *farm) besideLarge(ctx context.Context) (string, error) {
	paths := make([]string, f.Paths)
	for i := range paths {
		paths[i] = fmt.Sprintf("large/%d/%d", i/1000, i%1000)
	}
	archive, files := f.archive(16, paths...)
	var large sample.Seconds
	var ended atomic.Bool
	var importer errgroup.Group
	importer.Go(func() (err error) {
		defer ended.Store(true)
		large, err = f.run(ctx, "importer", files, archive, "--tar", "-")
		return err
	})
	times, err := f.build(ctx, 1, smallFile, func(int) bool { return !ended.Load() })
	err = errors.Join(err, importer.Wait())
	return fmt.Sprintf("%v; the large one took %v", times, large), err
}

func (f *farm) failover(ctx context.Context) (string, error) {
	f.nodes[far].Kill()
	if _, err := f.build(ctx, 1, smallFile, upTo(f.Behind)); err != nil { // in turn, so that no two share an entry
		return "", err
	}
	if err := f.nodes[far].Start(); err != nil {
		return "", err
	}
	for f.nodes[far].Running() && f.nodes[far].Members(ctx) == nil && delay.For(ctx, 20*time.Millisecond) {
		continue
	}
	f.nodes[home].Kill()
	took, err := f.publish(ctx, "builder-0", smallFile)
	return took.String(), errors.Join(err, f.nodes[home].Start())
}

// importPackages publishes a folder of random files of the packages' sizes, and then one of the packages.
func (f *farm) importPackages(ctx context.Context) (string, error) {
	random, err := f.importAs(ctx, "random", func(path string, content []byte) []byte { return f.noise(path, len(content)) })
	if err != nil {
		return "", err
	}
	packages, err := f.importAs(ctx, "packages", func(_ string, content []byte) []byte { return content })
	return fmt.Sprintf("%.2f of the speed of random bytes: %v against %v", float64(random/packages), packages, random), err
}

func (f *farm) importAs(ctx context.Context, folder string, convert func(path string, content []byte) []byte) (sample.Seconds, error) {
	packages, err := os.ReadDir(f.Packages)
	if err != nil {
		return 0, fmt.Errorf("--packages: %w", err)
	}
	dir := filepath.Join(f.dir, folder)
	if err := os.Mkdir(dir, 0o755); err != nil {
		return 0, err
	}
	var files []file
	for i, entry := range packages {
		content, err := os.ReadFile(filepath.Join(f.Packages, entry.Name()))
		if err != nil {
			return 0, err
		}
		path := fmt.Sprintf("%s/%d.pkg", folder, i)
		content = convert(path, content)
		files = append(files, file{path, sha256.Sum256(content)})
		if err := os.WriteFile(filepath.Join(f.dir, path), content, 0o644); err != nil {
			return 0, err
		}
	}
	return f.run(ctx, folder, files, nil, dir, "--prefix", folder)
}
