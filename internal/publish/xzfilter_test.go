package publish

import (
	"encoding/base64"
	"testing"
)

func TestAnXzTarWithAFilterIsAccepted(t *testing.T) {
	t.Parallel()
	// The output of xz --x86 --lzma2, for a tar whose file "a" holds "1".
	archive, err := base64.StdEncoding.DecodeString("/Td6WFoAAATm1rRGAgEEACEBAADaM60D4Af/ADVdADCAM1AYaImDAdzibiEFRld82HL++NC5oDKVQU5jXzi9bWA9nS1b9alFmcbY5Ho3ae0ULAcAAAAAAPiblHUQW6+0AAFRgBAAAACC6HjlscRn+wIAAAAABFla")
	check(t, err)
	u := newRig(t).user(t)
	_, err = u.tar(archive)
	if err != nil || u.head()["a"] != file("1") {
		t.Errorf("got %v, and the head holds %q", err, u.head())
	}
}
