package workcopy

import (
	"context"
	"fmt"

	"github.com/cockroachdb/pebble/v2"
)

// A breaker turns the first fault of a Pebble database into an error. Left to
// itself, Pebble repeats a flush for as long as the disk is full, and ends the
// process if it can't write its manifest.
//
// The database stops where it is, as in a crash, and stays locked until the
// process ends. The next one finishes the pending work.
type breaker struct {
	tripped context.Context
	trip    context.CancelCauseFunc
}

func newBreaker() breaker {
	tripped, trip := context.WithCancelCause(context.Background())
	return breaker{tripped, trip}
}

func (b breaker) attach(o *pebble.Options) {
	o.Logger = b
	o.EventListener.BackgroundError = b.halt
}

// halt never returns, since Pebble would carry on.
func (b breaker) halt(err error) {
	b.trip(err)
	select {}
}

// guard makes a call to the database, and stops waiting for it at a fault. Any
// call that reaches the disk needs it.
func (b breaker) guard(call func() error) error {
	if b.tripped.Err() == nil {
		done := make(chan error, 1)
		go func() { done <- call() }()
		select {
		case err := <-done:
			return err
		case <-b.tripped.Done():
		}
	}
	return context.Cause(b.tripped)
}

func (b breaker) Fatalf(format string, args ...any) { b.halt(fmt.Errorf(format, args...)) }
func (breaker) Errorf(string, ...any)               {}
func (breaker) Infof(string, ...any)                {}
