package publish

import (
	"bytes"
	"encoding/base64"
	"errors"
	"io"
	"strings"
	"testing"
	"testing/iotest"

	"github.com/klauspost/compress/gzip"
	"github.com/klauspost/compress/zstd"
	"github.com/ulikunitz/xz"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/format/trust"
	"github.com/harborline/slipway/internal/protocol/credential"
)

func compress(t testing.TB, codec, text string) string {
	var out bytes.Buffer
	var w io.WriteCloser
	var err error
	switch codec {
	case "gzip":
		w = gzip.NewWriter(&out)
	case "zstd":
		w, err = zstd.NewWriter(&out)
	case "xz":
		w, err = xz.NewWriter(&out)
	default:
		return text
	}
	check(t, err)
	_, err = io.WriteString(w, text)
	check(t, errors.Join(err, w.Close()))
	return out.String()
}

func TestASecretIsRefusedBeforeItIsSent(t *testing.T) {
	t.Parallel()
	authority, err := credential.NewAuthority()
	check(t, err)
	secret := authority.Encode()
	reordered := strings.TrimPrefix(secret, authority.CertificatePEM()) + authority.CertificatePEM()
	for codec, offsets := range map[string][]int64{
		"plain": {0, searchWindow - 300, 2*searchWindow - maxSecret - 300, 9 << 20},
		"gzip":  {0, smallArchive/2 - 2000},
		"zstd":  {0, smallArchive/2 - 2000},
		"xz":    {0, tinyArchive/2 - 2000},
	} {
		for _, offset := range offsets {
			for _, key := range []string{secret, reordered} {
				sent := 0
				sink := manifest.PutFunc(func(o object.Object) error { sent += o.Size; return nil })
				content := compress(t, codec, randomText(1, offset)+key+randomText(2, offset))
				if _, err := buildPublic("f", strings.NewReader(content), sink); !errors.Is(err, fail.ErrUsage) || int64(sent) > offset {
					t.Errorf("%s, at %d: got %v after sending %d bytes", codec, offset, err, sent)
				}
			}
		}
	}
}

func TestTheSearchChangesNoFile(t *testing.T) {
	t.Parallel()
	packed := compress(t, "gzip", randomText(1, 5<<20))
	for name, content := range map[string]string{
		"empty": "", "one window": randomText(1, searchWindow), "gzip": packed, "cut off": packed[:3<<20],
		"followed by more": packed + randomText(2, 1<<20), "only a magic number": "BZh" + randomText(3, 1<<20),
	} {
		e, err := buildPublic("f", strings.NewReader(content), manifest.Discard)
		if err != nil || e.Sum != object.Sum([]byte(content)) {
			t.Errorf("%s: got %d of %d bytes, %v", name, e.Size, len(content), err)
		}
		failing := io.MultiReader(strings.NewReader(content), iotest.ErrReader(errInterrupted))
		if _, err := buildPublic("f", failing, manifest.Discard); !errors.Is(err, errInterrupted) {
			t.Errorf("%s: a failed read gave %v", name, err)
		}
	}
}

func TestASecretInBase64IsRefused(t *testing.T) {
	t.Parallel()
	secret, _, err := trust.GenerateKey("example-root")
	check(t, err)
	for _, before := range []string{"", "\n", "#\n"} {
		encoded := base64.StdEncoding.EncodeToString([]byte(before + secret))
		for _, text := range []string{encoded, "data:\n  key: " + encoded, "my key is\n  " + encoded[:76] + "\r\n  " + encoded[76:]} {
			if err := search(text); !errors.Is(err, fail.ErrUsage) {
				t.Errorf("%.12q after %q: got %v", text, before, err)
			}
		}
	}
	check(t, search(base64.StdEncoding.EncodeToString([]byte(strings.Repeat("PRIVATE property ", 9000)))))
}
