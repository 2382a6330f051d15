package farm

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"

	"github.com/harborline/slipway/internal/base/units"
)

// promotion times a copy of very many files at the origin: as one folder, and by a list with a line for each.
func (f *farm) promotion(ctx context.Context) (string, error) {
	paths := poolPaths(f.Seed, f.Promoted)
	archive, files := f.archive(200, paths...)
	if _, err := f.run(ctx, "importer", beneath("testing", files), archive, "--tar", "-", "--prefix", "testing"); err != nil {
		return "", err
	}
	byFolder, err := f.promote(ctx, "branch", files, nil, "--copy", "testing=branch")
	if err != nil {
		return "", err
	}
	var list bytes.Buffer
	for _, path := range paths {
		fmt.Fprintf(&list, "testing/%s=stable/%[1]s\n", path)
	}
	byList, err := f.promote(ctx, "stable", files, list.Bytes(), "--copy-from", "-")
	return fmt.Sprintf("%d files by folder: %s; by list: %s", len(paths), byFolder, byList), err
}

// promote times a new publisher's copy into a folder, and counts the bytes on its link, headers included.
func (f *farm) promote(ctx context.Context, folder string, files []file, stdin []byte, args ...string) (string, error) {
	receivedBefore, sentBefore, err := f.traffic()
	if err != nil {
		return "", err
	}
	took, err := f.run(ctx, folder, beneath(folder, files), stdin, args...)
	if err != nil {
		return "", err
	}
	received, sent, err := f.traffic()
	if err != nil {
		return "", err
	}
	listing, err := f.cliOf(folder).Run(ctx, "ls", "-R", folder)
	if err != nil {
		return "", err
	}
	if count := strings.Count(listing, ".deb"); count != f.Promoted {
		return "", fmt.Errorf("%s has %d of the %d files", folder, count, f.Promoted)
	}
	return fmt.Sprintf("%v, %v received and %v sent", took, units.Bytes(received-receivedBefore), units.Bytes(sent-sentBefore)), nil
}

func (f *farm) traffic() (received, sent uint64, _ error) {
	received, inErr := f.publishers.Received()
	sent, outErr := f.publishers.Sent()
	return received, sent, errors.Join(inErr, outErr)
}

// poolPaths returns sorted paths like those of Debian's pool, ten to a folder.
func poolPaths(seed uint64, count int) (paths []string) {
	random := rand.New(rand.NewPCG(seed, 0))
	for len(paths) < count {
		name := make([]byte, 6+random.IntN(9))
		for i := range name {
			name[i] = 'a' + byte(random.IntN(26))
		}
		version := fmt.Sprintf("%d.%d-%d", random.IntN(9), random.IntN(40), random.IntN(5))
		for part := range strings.FieldsSeq("bin dev doc dbg data common utils lib tools extra") {
			paths = append(paths, fmt.Sprintf("%.1s/%[1]s/%[1]s-%s_%s_amd64.deb", name, part, version))
		}
	}
	return slices.Sorted(slices.Values(paths[:count]))
}

func beneath(folder string, files []file) (moved []file) {
	for _, f := range files {
		moved = append(moved, file{folder + "/" + f.path, f.sum})
	}
	return moved
}
