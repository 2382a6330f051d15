package peers

import (
	"fmt"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/read/redirector/visit"
	"github.com/harborline/slipway/internal/testutil/testnet"
)

func TestATableGivesBackEverySlotAsItWasPut(t *testing.T) {
	testnet.Bubble(t, func(t *testing.T) {
		table, now := newSlotTable(), time.Now()
		s := slot{promised: ballot{1, 2}, accepted: ballot{3, 4}}
		for i := range 20 {
			table.put(7, s)
			if got, _ := table.get(7); !reflect.DeepEqual(got, s) {
				t.Fatalf("got %+v; want %+v", got, s)
			}
			s.writers = []ballot{{5, 6}, {7, 8}, {9, 10}, {11, 12}}[:1+i%4]
			asked := visit.Request{Path: fmt.Sprint(i, "/InRelease"), Role: visit.Entry}
			s.visit = s.visit.Ask(asked, visit.Offer{Version: 9}, now).Sending(asked.Path, now)
		}
		if table.put(7, s); table.glance(7) != s.visit.Glance() {
			t.Errorf("a glance gives %+v", table.glance(7))
		}
	})
}

func TestATableReusesOnlyThePlacesOfSlotsThatAreOver(t *testing.T) {
	testnet.Bubble(t, func(t *testing.T) {
		const lasting = 1000
		table := newSlotTable()
		for key := range Key(20 * lasting) {
			table.put(key, slot{promised: ballot{Count: uint64(key)}})
			time.Sleep(keepFor / lasting)
			if oldest := max(key, lasting-1) - (lasting - 1); table.flat[table.places[oldest]].promised.Count != uint64(oldest) {
				t.Fatalf("key %d has gone by the time of key %d", oldest, key)
			}
		}
		if len(table.flat) > 2*lasting || len(table.places) != len(table.flat) || len(table.sizesAfter(0)) != lasting {
			t.Errorf("%d slots last, in %d places, with %d keys", len(table.sizesAfter(0)), len(table.flat), len(table.places))
		}
	})
}

func TestATableKeepsToItsSize(t *testing.T) {
	table := newSlotTable()
	table.limit = 1 << 20
	large := slot{visit: visit.Visit{Version: 1, Last: time.Now(), Trail: visit.Trail{Owed: []string{strings.Repeat("x", 1000)}}}}
	for key := range Key(5000) {
		table.put(key, large)
	}
	if len(table.flat) > 1000 || len(table.flat) < 800 || len(table.places) != len(table.flat) {
		t.Errorf("it has %d slots and %d keys", len(table.flat), len(table.places))
	}
}
