package hook

import (
	"io"
	"net/url"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/distro/setup/pin"
	"github.com/harborline/slipway/internal/testutil/testnet"
)

func configOf(items ...string) aptConfig {
	return parseAptConfig(aptMessage{fields: map[string][]string{"Config-Item": items}})
}

func TestAptsProxyIsChosenAsAptChoosesIt(t *testing.T) {
	t.Setenv("http_proxy", "http://environment")
	t.Setenv("https_proxy", "")
	detect := t.TempDir() + "/detect"
	if err := os.WriteFile(detect, []byte("#!/bin/sh\necho http://detected\n"), 0o755); err != nil {
		t.Fatal(err)
	}
	const general = "Acquire::http::Proxy=http://general "
	for items, want := range map[string]string{
		"":                            "http://environment",
		general:                       "http://general",
		"Acquire::http::Proxy=DIRECT": "",
		general + "acquire::HTTPS::proxy=socks5h://a:%2540@b":  "socks5h://a:%40@b",
		general + "Acquire::http::Proxy::m.example=DIRECT":     "",
		general + "Acquire::http::Proxy::other=DIRECT":         "http://general",
		general + "Acquire::http::Proxy-Auto-Detect=" + detect: "http://detected",
	} {
		got, err := pin.AptProxy(configOf(strings.Fields(items)...))(&url.URL{Scheme: "https", Host: "M.example:8443"})
		if got != want || err != nil {
			t.Errorf("%s: got %q, %v", items, got, err)
		}
	}
}

func TestAptsListsFolderIsBeneathItsParents(t *testing.T) {
	for lists, want := range map[string]string{"lists/": "/root dir/var/lib/apt/lists", "/l": "/l", "./l": "l"} {
		if got := configOf("Dir=/root%20dir", "Dir::State=var/lib/apt", "Dir::State::lists="+lists).listsDir(); got != want {
			t.Errorf("%s: got %s", lists, got)
		}
	}
}

// apt would wait for ever for a request that got no answer.
func FuzzEachOfAptsRequestsGetsOneAnswer(f *testing.F) {
	f.Add("601 Configuration\nConfig-Item: Dir=/\n\n600 URI Acquire\nURI: slipway://none/a\n\n600 URI Acquire\nURI: slipway://../%0a\n\n")
	sources := f.TempDir()
	count := func(text, code string) (n int) {
		for lines := newAptScanner(strings.NewReader(text)); ; {
			message, err := readAptMessage(lines)
			if err != nil {
				return n
			}
			if message.code == code {
				n++
			}
		}
	}
	f.Fuzz(func(t *testing.T, input string) {
		var out strings.Builder
		_ = NewRun(io.Discard, nil).Apt(t.Context(), sources, strings.NewReader(input), &out)
		if count(out.String(), "400") != count(input, "600") {
			t.Errorf("the answers are %q", out.String())
		}
	})
}

func TestRequestsThatFollowCloselyShareABatch(t *testing.T) {
	testnet.Bubble(t, func(t *testing.T) {
		in, apt := io.Pipe()
		go func() {
			defer apt.Close()
			for i := range aptPipeline + 3 {
				if i == aptPipeline+2 {
					time.Sleep(time.Second)
				}
				time.Sleep(aptTurn / 4)
				_ = writeAptMessage(apt, "600 URI Acquire")
			}
		}()
		var sizes []int
		for batch, err := range aptBatches(in) {
			if err != nil {
				t.Fatal(err)
			}
			sizes = append(sizes, len(batch))
		}
		if want := []int{aptPipeline, 2, 1}; !slices.Equal(sizes, want) {
			t.Errorf("the batches have %v requests; want %v", sizes, want)
		}
	})
}
