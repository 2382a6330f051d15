package fleet

import (
	"bytes"
	"compress/gzip"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/harborline/slipway/cmd/slipway-lab/internal/cluster"
	"github.com/harborline/slipway/cmd/slipway-lab/internal/process"
	"github.com/harborline/slipway/cmd/slipway-lab/internal/roster"
	"github.com/harborline/slipway/cmd/slipway-lab/internal/sample"
	"github.com/harborline/slipway/internal/base/delay"
)

const (
	// An install fetches an index of aptIndexed packages, which is about 0.5 MB, and
	// then aptInstalled of them.
	aptIndexed     = 10_000
	aptInstalled   = 10
	aptPackageSize = 100_000
	// aptPatience is how long an install may take before it counts as failed.
	aptPatience = 30 * time.Second
	nginxPort   = 80
)

// Apt times "apt-get update" and a download of some packages, from an empty cache.
// Every mirror's host also runs nginx on a plain copy.
type Apt struct {
	Binary string
	Count  int
	Frozen float64 // the share of hosts whose servers are stopped with SIGSTOP
}

// aptSetUp is one way for a machine to reach the repository.
type aptSetUp struct {
	name string
	// settings returns the URL for sources.list, and lines for apt.conf. dir is the
	// install's own folder.
	settings func(dir string) (url, conf string)
}

// Run starts the servers, and writes a line for each region and set-up.
func (o Apt) Run(ctx context.Context, site *Site, out io.Writer) error {
	tree := filepath.Join(site.Scratch, "tree")
	if err := writeAptRepository(tree, site.Tree.Seed); err != nil {
		return err
	}
	if err := signRelease(ctx, site.Scratch, filepath.Join(tree, "dists/stable")); err != nil {
		return err
	}
	c, err := cluster.Init(ctx, cluster.Options{Binary: o.Binary, Dir: site.Scratch, Logs: site.Logs, Retention: time.Hour,
		Place: site.Origin.Do, Origins: []string{fmt.Sprintf("%s:%d", site.Origin.Addr, originPort)}})
	if err != nil {
		return err
	}
	defer c.Close()
	mirrors, err := seedApt(ctx, site, c, tree)
	if err != nil {
		return err
	}
	for i, host := range site.Hosts {
		addr := fmt.Sprintf("%s:%d", host.Addr, nginxPort)
		nginx, err := startNginx(ctx, site, addr, host.Do, fmt.Sprintf("listen %s; root %s;", addr, tree))
		if err != nil {
			return err
		}
		defer nginx.Kill()
		if int(float64(i+1)*o.Frozen) > int(float64(i)*o.Frozen) {
			nginx.Pause()
			mirrors[i].Pause()
		}
	}

	lines := make([]string, len(roster.Regions))
	var regions errgroup.Group
	for i, region := range roster.Regions {
		regions.Go(func() (err error) {
			lines[i], err = o.timeRegion(ctx, site, region, o.setUps(site, c.Repo, region))
			return err
		})
	}
	if err := regions.Wait(); err != nil {
		return err
	}
	for _, line := range lines {
		fmt.Fprint(out, line)
	}
	return nil
}

// seedApt publishes the tree, and waits until the origin offers every mirror to clients.
func seedApt(ctx context.Context, site *Site, c *cluster.Cluster, tree string) ([]*cluster.Server, error) {
	if err := c.StartOrigins(); err != nil {
		return nil, err
	}
	version, err := c.Version(ctx, "publish", tree)
	if err != nil {
		return nil, err
	}
	mirrors, err := Slipway{}.addMirrors(ctx, site, c)
	if err = errors.Join(err, site.Shape(ctx)); err != nil {
		return nil, err
	}
	for _, m := range mirrors {
		if err := m.Start(); err != nil {
			return nil, err
		}
	}
	if err := site.Each(ctx, func(ctx context.Context, i int) error { return mirrors[i].Await(ctx, version) }); err != nil {
		return nil, err
	}
	const listing = 40 * time.Second // for the origin to check the last of them, and sign a list
	delay.For(ctx, listing)
	return mirrors, ctx.Err()
}

func (o Apt) setUps(site *Site, repo string, region roster.Region) []aptSetUp {
	recipe := func(dir, state string) (url, conf string) {
		list := filepath.Join(dir, "apt.list")
		return "mirror+file:" + list, fmt.Sprintf(`APT::Update::Pre-Invoke { "%s pin --repo %s --state %s --for apt --write %s"; };`, o.Binary, repo, state, list)
	}
	random := rand.New(rand.NewPCG(site.Tree.Seed, 'a'))
	nginxAmong := func(wanted func(roster.Mirror) bool) func(string) (string, string) {
		var urls []string
		for i, m := range site.Roster {
			if m.Mbit >= 1000 && wanted(m) {
				urls = append(urls, "http://"+site.Hosts[i].Addr.String())
			}
		}
		return func(string) (string, string) { return urls[random.IntN(len(urls))], "" }
	}
	setUps := []aptSetUp{
		{"Slipway, a new client", func(dir string) (string, string) { return recipe(dir, dir) }},
		{"Slipway, a returning client", func(dir string) (string, string) {
			return recipe(dir, filepath.Join(site.Scratch, "client-"+region.String()))
		}},
		{"nginx, any gigabit host", nginxAmong(func(roster.Mirror) bool { return true })},
	}
	if slices.ContainsFunc(site.Roster, func(m roster.Mirror) bool { return m.Mbit >= 1000 && m.Region == region }) {
		setUps = append(setUps, aptSetUp{"nginx, a gigabit host in the region", nginxAmong(func(m roster.Mirror) bool { return m.Region == region })})
	}
	return setUps
}

// timeRegion runs the set-ups in turns, after one round that isn't counted.
func (o Apt) timeRegion(ctx context.Context, site *Site, region roster.Region, setUps []aptSetUp) (report string, err error) {
	times := make([][]sample.Seconds, len(setUps))
	for round := range o.Count + 1 {
		for i, setUp := range setUps {
			took, err := timeInstall(ctx, site, region, setUp)
			if err != nil {
				return "", err
			}
			if round > 0 {
				times[i] = append(times[i], took)
			}
		}
	}
	for i, setUp := range setUps {
		spread := sample.Summarize(times[i])
		report += fmt.Sprintf("%-5s %-36s p50 %v, p90 %v, max %v; %d of %d failed\n", region, setUp.name, spread.P50, spread.P90, spread.Max, spread.Never, spread.Count)
	}
	return report, nil
}

// timeInstall returns sample.Never if apt fails. apt checks every package's hash.
func timeInstall(ctx context.Context, site *Site, region roster.Region, setUp aptSetUp) (sample.Seconds, error) {
	dir, err := os.MkdirTemp(site.Scratch, "install")
	if err != nil {
		return 0, err
	}
	defer os.RemoveAll(dir)
	url, conf := setUp.settings(dir)
	conf += fmt.Sprintf(`Dir "%s"; Dir::State::status "%[1]s/status"; APT::Architecture "amd64"; APT::Sandbox::User ""; Acquire::Retries "0"; Acquire::Languages "none";`, dir)
	err = writeFiles(dir, map[string][]byte{
		"apt.conf":             []byte(conf + "\n"),
		"etc/apt/sources.list": []byte("deb [signed-by=" + site.Scratch + "/key.gpg] " + url + " stable main\n"),
		"status":               nil, "var/lib/apt/lists/lock": nil, "var/cache/apt/archives/lock": nil,
	})
	if err != nil {
		return 0, err
	}
	limited, cancel := context.WithTimeout(ctx, aptPatience)
	defer cancel()
	start := time.Now()
	_, err = process.Command{
		Path: "sh", Args: []string{"-c", "apt-get update --error-on=any && apt-get install -y --download-only '^wanted-'"},
		Env: []string{"APT_CONFIG=" + dir + "/apt.conf"}, Place: site.Clients[region].Do,
	}.Output(limited)
	if err != nil {
		fmt.Fprintf(site.Progress, "%s, %s: %v\n", region, setUp.name, err)
		return sample.Never, ctx.Err()
	}
	return sample.Of(time.Since(start)), nil
}

// writeAptRepository writes an index, and the packages in it that are installed.
// They are noise, since apt only downloads them.
func writeAptRepository(dir string, seed uint64) error {
	random := rand.NewChaCha8(sha256.Sum256(fmt.Append(nil, seed)))
	files := map[string][]byte{".slipwaypartial": []byte("other-*\n")}
	var index, packed bytes.Buffer
	for i := range aptIndexed {
		name := fmt.Sprint("other-", i)
		content := []byte(name)
		if i < aptInstalled {
			name = fmt.Sprint("wanted-", i)
			content = make([]byte, aptPackageSize)
			_, _ = random.Read(content) // it never fails
			files["pool/"+name+".deb"] = content
		}
		fmt.Fprintf(&index, "Package: %s\nVersion: 1\nArchitecture: all\nFilename: pool/%[1]s.deb\nSize: %d\nSHA256: %x\nDescription: none\n\n", name, len(content), sha256.Sum256(content))
	}
	compressor := gzip.NewWriter(&packed)
	_, _ = compressor.Write(index.Bytes()) // into memory
	_ = compressor.Close()
	files["dists/stable/main/binary-amd64/Packages.gz"] = packed.Bytes()
	files["dists/stable/Release"] = fmt.Appendf(nil, "Suite: stable\nComponents: main\nArchitectures: amd64\nDate: %s\nSHA256:\n %x %d main/binary-amd64/Packages\n %x %d main/binary-amd64/Packages.gz\n",
		time.Now().UTC().Format(time.RFC1123), sha256.Sum256(index.Bytes()), index.Len(), sha256.Sum256(packed.Bytes()), packed.Len())
	return writeFiles(dir, files)
}

// signRelease writes InRelease, and its key as key.gpg in home. Without that file,
// apt would ask every server in its list for it, one after another.
func signRelease(ctx context.Context, home, suite string) error {
	const script = `gpg --batch --passphrase '' --quick-generate-key lab ed25519 sign never &&
		gpg --export >"$HOME/key.gpg" && gpg --clearsign -o "$1/InRelease" "$1/Release"`
	_, err := process.Command{Path: "sh", Args: []string{"-c", script, "sh", suite}, Env: []string{"HOME=" + home}}.Output(ctx)
	return err
}

func writeFiles(dir string, files map[string][]byte) (err error) {
	for name, content := range files {
		path := filepath.Join(dir, name)
		err = errors.Join(err, os.MkdirAll(filepath.Dir(path), 0o755), os.WriteFile(path, content, 0o644))
	}
	return err
}
