// Package progress draws one status line during long work. It draws only on a
// terminal, and only once the work has lasted long enough to wonder about.
package progress

import (
	"fmt"
	"io"
	"os"
	"strings"
	"sync"
	"time"
	"unicode"

	"golang.org/x/term"
)

const (
	interval  = 250 * time.Millisecond
	eraseLine = "\r\x1b[K"
)

// Show redraws status() on w until stop is called, which erases the line.
// It calls status from another goroutine. Calling stop again does nothing.
func Show(w io.Writer, status func() string) (stop func()) {
	file, ok := w.(*os.File)
	if !ok || !term.IsTerminal(int(file.Fd())) {
		return func() {}
	}
	quit := make(chan struct{})
	var drawing sync.WaitGroup
	drawing.Go(func() {
		for ticks := time.Tick(interval); ; {
			select {
			case <-ticks:
				width, _, _ := term.GetSize(int(file.Fd())) // zero if unknown
				fmt.Fprint(w, eraseLine, fit(status(), width))
			case <-quit:
				fmt.Fprint(w, eraseLine)
				return
			}
		}
	})
	return sync.OnceFunc(func() {
		close(quit)
		drawing.Wait()
	})
}

// Printable replaces whatever a terminal might obey with question marks.
func Printable(text string) string {
	return strings.Map(func(r rune) rune {
		if unicode.IsPrint(r) {
			return r
		}
		return '?'
	}, text)
}

// fit makes text safe to draw over itself: printable, and too short to wrap.
func fit(text string, width int) string {
	runes := []rune(Printable(text))
	if width > 0 && len(runes) >= width {
		runes = runes[:width-1]
	}
	return string(runes)
}
