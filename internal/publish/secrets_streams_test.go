package publish

import (
	"bytes"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"io"
	"runtime"
	"strings"
	"testing"

	"github.com/ulikunitz/xz"

	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/format/trust"
	"github.com/harborline/slipway/internal/publish/workcopy"
)

// helloBzip2 is what bzip2 makes of "hello".
const helloBzip2 = "425a68393141592653591931653d00000081000244a000219a68334d07338bb9229c28480c98b29e80"

// repeatedKey has enough text with it that no compressor leaves the key as it is.
func repeatedKey(t *testing.T) string {
	secret, _, err := trust.GenerateKey("example-root")
	check(t, err)
	return hex.EncodeToString([]byte(randomText(3, 5000))) + "\n" + strings.Repeat(secret+"\n", 100)
}

func search(content string) error {
	_, err := buildPublic("f", strings.NewReader(content), manifest.Discard)
	return err
}

func compressXZ(t *testing.T, config xz.WriterConfig, text string) string {
	var out bytes.Buffer
	w, err := config.NewWriter(&out)
	check(t, err)
	_, err = io.WriteString(w, text)
	check(t, errors.Join(err, w.Close()))
	return out.String()
}

func TestASecretRightAfterAnotherStreamIsRefused(t *testing.T) {
	t.Parallel()
	bzip2, err := hex.DecodeString(helloBzip2)
	check(t, err)
	before := map[string]string{"bzip2": string(bzip2), "a chance gzip magic": "\x1f\x8b\x08\x04......\xff\xff", "a chance skippable frame": "P*M\x18\xff\xff\xff\x7f"}
	for _, codec := range []string{"gzip", "xz", "zstd"} {
		stream := compress(t, codec, hex.EncodeToString([]byte(randomText(1, 20_000))))
		before[codec] = stream
		before["cut "+codec] = stream[:len(stream)-100]
	}
	key := repeatedKey(t)
	for kind, member := range map[string]string{"zip": makeZip(t, key), "zstd": compress(t, "zstd", key)} {
		for name, stream := range before {
			if err := search("!<arch>\n" + stream + member); !errors.Is(err, workcopy.ErrSecret) {
				t.Errorf("%s after %s: got %v", kind, name, err)
			}
		}
	}
}

// It isn't parallel, since it counts the process's allocations.
func TestManySmallStreamsAreSearchedCheaply(t *testing.T) {
	// This frame asks for a window of 32 MiB, and has two stored blocks.
	const wideZstd = "\x28\xb5\x2f\xfd\x00\x78" + "\x10\x00\x00he" + "\x19\x00\x00llo"
	key := repeatedKey(t)
	for name, c := range map[string]struct {
		content string
		most    uint64
	}{
		"xz":                       {strings.Repeat(compressXZ(t, xz.WriterConfig{DictCap: 32 << 20}, "hello")+"next", 500) + compress(t, "xz", key), 1 << 30},
		"xz that asks for 4 GiB":   {strings.Replace(compress(t, "xz", key), "\x21\x01\x16", "\x21\x01\x28", 1), 64 << 20},
		"zstd":                     {strings.Repeat(wideZstd+"next", 500) + compress(t, "zstd", key), 1 << 30},
		"zstd that asks for 2 GiB": {strings.Replace(wideZstd, "\x78", "\xa8", 1) + "next" + compress(t, "zstd", key) + "!", 512 << 20},
		"bzip2":                    {strings.Repeat("BZh9......", 20_000) + compress(t, "gzip", key), 20 << 30},
	} {
		content := compress(t, "gzip", c.content)
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		err := search(content)
		runtime.ReadMemStats(&after)
		if allocated := after.TotalAlloc - before.TotalAlloc; !errors.Is(err, workcopy.ErrSecret) || allocated > c.most {
			t.Errorf("%s: got %v after allocating %d MiB", name, err, allocated>>20)
		}
	}
}

func TestASecretAfterABombIsRefused(t *testing.T) {
	t.Parallel()
	bomb := strings.Repeat(compress(t, "zstd", strings.Repeat("\x00", 16<<20)), 12)
	archive := "!<arch>\n" + bomb + "next" + makeZip(t, repeatedKey(t))
	for _, codec := range []string{"plain", "gzip"} {
		if err := search(compress(t, codec, archive)); !errors.Is(err, workcopy.ErrSecret) {
			t.Errorf("%s: got %v", codec, err)
		}
	}
}

func TestASecretAfterAnXZThatIsCutAnywhereIsRefused(t *testing.T) {
	t.Parallel()
	stream := compressXZ(t, xz.WriterConfig{DictCap: 1 << 16}, strings.Repeat("hello", 100))
	member := makeZip(t, repeatedKey(t))
	for cut := range len(stream) {
		if err := search("!<arch>\n" + stream[:cut] + member); !errors.Is(err, workcopy.ErrSecret) {
			t.Errorf("after %d of %d bytes: got %v", cut, len(stream), err)
		}
	}
}

func TestASecretInAnyWindowOfAStreamIsRefused(t *testing.T) {
	t.Parallel()
	text, key := hex.EncodeToString([]byte(randomText(1, 2*searchWindow))), repeatedKey(t)
	for at := searchWindow; at <= len(text); at += searchWindow / 2 {
		if err := search(compress(t, "zstd", text[:at]+key+text[at:])); !errors.Is(err, workcopy.ErrSecret) {
			t.Errorf("at %d: got %v", at, err)
		}
	}
}

func TestASecretAfterAnXZBlockWithAWrongChecksumIsRefused(t *testing.T) {
	t.Parallel()
	first := hex.EncodeToString([]byte(randomText(1, 2*tinyArchive)))
	file := compressXZ(t, xz.WriterConfig{BlockSize: int64(len(first)), CheckSum: xz.SHA256}, first+repeatedKey(t))
	sum := sha256.Sum256([]byte(first))
	before, after, found := strings.Cut(file, string(sum[:]))
	if err := search(before + strings.Repeat("x", len(sum)) + after); !found || !errors.Is(err, workcopy.ErrSecret) {
		t.Errorf("got %v", err)
	}
}
