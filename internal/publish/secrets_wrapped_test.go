package publish

import (
	"archive/tar"
	"bytes"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/klauspost/compress/zstd"

	"github.com/harborline/slipway/internal/publish/workcopy"
)

// cutStreams returns deflate streams that end within a block. Most run on through a short member, and then through zeros without end.
func cutStreams(t *testing.T) (cuts []string) {
	random := rand.New(rand.NewPCG(1, 1))
	var text strings.Builder
	for range 20_000 {
		fmt.Fprintln(&text, random.IntN(1000), "words")
	}
	for _, whole := range []string{compress(t, "gzip", text.String()), makeZip(t, text.String())} {
		for i := range 20 {
			cuts = append(cuts, whole[:len(whole)*(20+i)/40])
		}
	}
	return cuts
}

// smallSecret is a gzip file so short that few streams meet their end in it.
func smallSecret(t *testing.T) string {
	key := repeatedKey(t)
	return compress(t, "gzip", key[strings.Index(key, "\n"):])
}

func TestASecretAfterATarsCutMemberIsRefused(t *testing.T) {
	t.Parallel()
	for i, cut := range cutStreams(t) {
		var archive bytes.Buffer
		w := tar.NewWriter(&archive)
		for _, member := range []string{cut, smallSecret(t), strings.Repeat("\x00", smallArchive/2)} {
			check(t, w.WriteHeader(&tar.Header{Name: "member", Size: int64(len(member))}))
			_, err := io.WriteString(w, member)
			check(t, err)
		}
		check(t, w.Close())
		if err := search(archive.String()); !errors.Is(err, workcopy.ErrSecret) {
			t.Errorf("stream %d: got %v", i, err)
		}
	}
}

func TestASecretAfterAnyArchivesCutMemberIsRefused(t *testing.T) {
	t.Parallel()
	for i, cut := range cutStreams(t) {
		if search(makeDeb(cut, smallSecret(t), strings.Repeat("\x00", smallArchive/2))) == nil {
			t.Errorf("stream %d hides it", i)
		}
	}
}

func TestASecretInAnArchiveThatFollowsAScriptIsRefused(t *testing.T) {
	t.Parallel()
	if err := search("#!/usr/bin/env python3\n" + makeZip(t, repeatedKey(t))); !errors.Is(err, workcopy.ErrSecret) {
		t.Errorf("got %v", err)
	}
}

func TestASecretInAZstdFrameWithAHugeWindowIsRefused(t *testing.T) {
	t.Parallel()
	frame := compress(t, "zstd", repeatedKey(t)+hex.EncodeToString([]byte(randomText(1, smallArchive/2))))
	var header zstd.Header
	check(t, header.Decode([]byte(frame)))
	wide := zstd.Header{WindowSize: 1 << 30, HasCheckSum: header.HasCheckSum}
	start, err := wide.AppendTo(nil)
	check(t, err)
	if err := search(string(start) + frame[header.HeaderSize:]); !errors.Is(err, workcopy.ErrSecret) {
		t.Errorf("got %v", err)
	}
}
