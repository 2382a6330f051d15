package filename

import (
	"errors"
	"strings"
	"testing"

	"github.com/harborline/slipway/internal/testutil/testbug"
)

func TestTheUsualNamesOfChecksMayDescribeAnotherFile(t *testing.T) {
	for want, names := range map[bool]string{
		true: `iso/latest.iso.minisig linux.tar.sign tool.sha256 tool.sha512sum tool.md5 sha256sums.txt b2sums.txt md5sum.txt shasums256.txt SHA256
			Harborline-x86_64-CHECKSUM tool_1.2_checksums.txt stage3.DIGESTS hashes.json tool.sigstore.json a.tar.gz.pem latest.iso.zsync a.img.b3`,
		false: `latest.iso a.tar.gz disk.img.xz disk.raw.zip a.img.7z a.img.zstd shim.efi.signed a.iso.aa a.iso.001 a.tar.gz.enc README design albums.txt hash-tool.iso beta-b2.iso sha256/tool vmlinuz-6.1.0 boot.cfg`,
	} {
		for name := range strings.FieldsSeq(names) {
			if MayDescribeAnother(name) != want {
				t.Errorf("%s: want %v", name, want)
			}
		}
	}
}

func TestKnownAnArchiveOfSourcesIsADownload(t *testing.T) {
	var fault error
	if KindOf("dl/sources.tar.gz") == Checks {
		fault = errors.New("it passes for a list of other files")
	}
	testbug.Known(t, "download-named-zstd-or-sources-keeps-other-downloads-old", fault)
}
