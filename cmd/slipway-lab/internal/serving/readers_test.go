package serving

import (
	"bufio"
	"errors"
	"io"
	"strings"
	"testing"
)

func TestAReaderTellsWrongBytesFromAFailure(t *testing.T) {
	rs := &readers{load: load{next: popular([]file{{"f", []byte("right")}})}}
	const ok = "HTTP/1.1 200 OK\r\nContent-Length: "
	for answer, want := range map[string]error{
		ok + "5\r\n\r\nright": nil,
		ok + "5\r\n\r\nrighT": errWrong,
		ok + "4\r\n\r\nrigh":  errWrong,
		ok + "5\r\n\r\nriG":   errWrong,
		ok + "5\r\n\r\nrig":   io.ErrUnexpectedEOF,
	} {
		if err := rs.download(t.Context(), io.Discard, bufio.NewReader(strings.NewReader(answer)), nil); !errors.Is(err, want) {
			t.Errorf("%q gave %v", answer, err)
		}
	}
}
