package origin_test

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/base/config"
	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/protocol/control"
	"github.com/harborline/slipway/internal/protocol/credential"
	"github.com/harborline/slipway/internal/testutil/testcluster"
	"github.com/harborline/slipway/internal/testutil/testrepo"
)

// clientAt returns an admin's client that takes so long to connect to each node.
func clientAt(t *testing.T, c *cluster, roundTripTo func(controlAddr string) time.Duration) *control.Client {
	return clientThrough(t, c, roundTripTo, func(conn net.Conn, _ time.Duration) net.Conn { return conn })
}

// countingClientAt is clientAt whose replies take that long too, and that counts what it sends.
func countingClientAt(t *testing.T, c *cluster, roundTripTo func(controlAddr string) time.Duration) (*control.Client, *traffic) {
	sent := new(traffic)
	return clientThrough(t, c, roundTripTo, func(conn net.Conn, roundTrip time.Duration) net.Conn {
		counted := &countedConn{Conn: conn, roundTrip: roundTrip}
		sent.Store(counted, true)
		return counted
	}), sent
}

func clientThrough(t *testing.T, c *cluster, roundTripTo func(controlAddr string) time.Duration, wrap func(net.Conn, time.Duration) net.Conn) *control.Client {
	secure := testrepo.Must(testrepo.Must(credential.Load(c.AdminKey)).ClientTLS(c.Repo.Authority))
	client := control.NewClientWith(c.Repo.Origins, &http.Transport{
		TLSClientConfig:     secure,
		MaxIdleConnsPerHost: 64, // as in the product
		DialContext: func(ctx context.Context, network, address string) (net.Conn, error) {
			roundTrip := roundTripTo(address)
			time.Sleep(roundTrip)
			conn, err := testcluster.Network.Dial(ctx, network, address)
			if err != nil {
				return nil, err
			}
			return wrap(conn, roundTrip), nil
		},
	}, time.Minute)
	t.Cleanup(client.Close)
	return client
}

// someLanes are more connections than a publish opens without lanes.
const someLanes = 10

// traffic has a client's connections as its keys.
type traffic struct{ sync.Map }

type countedConn struct {
	net.Conn
	roundTrip time.Duration
	written   atomic.Int64
}

func (c *countedConn) Read(b []byte) (int, error) {
	defer time.Sleep(c.roundTrip)
	return c.Conn.Read(b)
}

func (c *countedConn) Write(b []byte) (int, error) {
	n, err := c.Conn.Write(b)
	c.written.Add(int64(n))
	return n, err
}

// count returns the connections, their bytes, and those of the busiest.
func (s *traffic) count() (conns, total, busiest int) {
	for conn := range s.Range {
		written := int(conn.(*countedConn).written.Load())
		conns, total, busiest = conns+1, total+written, max(busiest, written)
	}
	return conns, total, busiest
}

// wantOnceOverLanes fails if an upload went, or went again, over one connection.
func (s *traffic) wantOnceOverLanes(t *testing.T, size int) {
	t.Helper()
	const handshake = 4000
	if conns, total, busiest := s.count(); busiest > size/2 || total > size*3/2+conns*handshake {
		t.Errorf("for %d bytes it sent %d over %d connections, and %d over one", size, total, conns, busiest)
	}
}

func TestOnlyAFarPublisherUploadsOverLanes(t *testing.T) {
	simulate(t, 1, func(t *testing.T, c *cluster) {
		c.Publish(files{"f": "first"})
		seed := 0
		upload := func(distance time.Duration, opening control.Opening, size int) (wide bool) {
			seed++
			client, sent := countingClientAt(t, c, func(string) time.Duration { return distance })
			want := files{fmt.Sprint("g", seed): noise(byte(seed), size)}
			records, changes, err := change{Files: want}.Build()
			check(t, err)
			id := testrepo.Must(client.BeginWith(t.Context(), opening)).ID
			check(t, client.UploadInAnyOrder(t.Context(), id, records))
			outcome := testrepo.Must(client.Publish(t.Context(), request{ID: id}, testcluster.Sequence(changes)))
			wantFiles(t, c.Nodes[0], outcome.Version, want)
			conns, _, _ := sent.count()
			if conns >= someLanes {
				sent.wantOnceOverLanes(t, size)
			}
			return conns >= someLanes
		}
		if !upload(roundTrip, control.Opening{}, 400_000) || !upload(roundTrip, control.Opening{Staged: true}, 400_000) {
			t.Error("a far publisher or builder used no lanes")
		}
		if upload(0, control.Opening{}, 400_000) || upload(roundTrip, control.Opening{}, 50_000) {
			t.Error("a near or small upload used lanes")
		}
		allowed := 0
		for client := c.Client(c.AdminKey); seed < 50; seed++ {
			allowed += min(1, testrepo.Must(client.Begin(t.Context())).Lanes)
		}
		if allowed > 8 {
			t.Errorf("%d of a burst may open lanes", allowed)
		}
	})
}

func TestLanesLeaveAnyRefusalToTheUpload(t *testing.T) {
	simulate(t, 1, func(t *testing.T, c *cluster) {
		c.Publish(files{"f": "first"})
		client := clientAt(t, c, func(string) time.Duration { return roundTrip })
		sound, wrong := object.New([]byte(noise(1, 100_000))).Record, object.New([]byte(noise(2, 100_000))).Record
		wrong.Data[7]++
		id := begin(t, client)
		// In this order, a plain upload would not get as far as the sound one.
		if err := client.UploadInAnyOrder(t.Context(), id, []object.Record{wrong, sound}); !errors.Is(err, fail.ErrCorrupt) {
			t.Errorf("got %v", err)
		}
		if missing := testrepo.Must(client.Missing(t.Context(), id, []object.ID{sound.ID, wrong.ID})); len(missing) != 1 || missing[0] != wrong.ID {
			t.Errorf("the origin lacks %v", missing)
		}
	})
}

// They all have one key, and the only follower needs 20 s for the builders' files.
func TestAFixOvertakesBuildersThatAddToAStage(t *testing.T) {
	simulate(t, 3, func(t *testing.T, c *cluster) {
		c.Publish(files{"f": "first"})
		followers := otherNodes(c, c.Leader())
		followers[0].Throttle(15_000)
		followers[1].Stop()
		client := c.Client(c.AdminKey)
		var added atomic.Int64
		var builders sync.WaitGroup
		began := time.Now()
		for i := range 20 {
			builders.Go(func() {
				id := testrepo.Must(client.BeginWith(t.Context(), control.Opening{Staged: true})).ID
				job := change{Request: request{ID: id, Stage: "next"}, Files: files{fmt.Sprint("g", i): noise(byte(i), 300_000)}}
				if _, err := job.Send(t.Context(), client); err != nil {
					t.Error(err)
				}
				added.Add(1)
			})
		}
		time.Sleep(time.Second)
		c.Publish(files{"fix": "urgent"})
		if added.Load() > 0 {
			t.Errorf("the fix waited for %d builders", added.Load())
		}
		builders.Wait()
		if took := time.Since(began); took > 35*time.Second {
			t.Errorf("the builders took %v, so not side by side", took)
		}
	})
}

func TestTheLeadMovesToFarPublishersButNotToAndFro(t *testing.T) {
	simulate(t, 3, func(t *testing.T, c *cluster) {
		c.Publish(files{"f": "first"})
		for _, n := range c.Nodes {
			n.Distance(roundTrip / 2)
		}
		time.Sleep(20 * time.Second) // for the nodes to notice
		serial := 0
		publishBeside := func(nodes ...*testcluster.Node) *testcluster.Node {
			for _, n := range nodes {
				client := clientAt(t, c, func(address string) time.Duration {
					if address == config.ControlAddr(n.Address) {
						return time.Millisecond
					}
					return roundTrip
				})
				serial++
				testrepo.Must(change{Files: files{fmt.Sprint("g", serial): "x"}}.Send(t.Context(), client))
			}
			time.Sleep(4 * time.Second)
			return c.Leader()
		}
		first, second := c.Leader(), follower(c)
		if publishBeside(second, second) != first || publishBeside(first, first, second) != first {
			t.Fatal("too few publishers moved the lead")
		}
		if publishBeside(slices.Repeat([]*testcluster.Node{second}, 6)...) != second {
			t.Fatal("the lead stayed far from nine publishers of twelve")
		}
		for i, to := range []*testcluster.Node{first, second, first, second} {
			if moved := publishBeside(to, to, to) == to; moved != (i < 3) {
				t.Fatalf("at turn %d, moved is %v", i, moved)
			}
		}
	})
}

func TestABuilderWaitsAWhileForTheSlowerFollower(t *testing.T) {
	simulate(t, 3, func(t *testing.T, c *cluster) {
		c.Publish(files{"f": "first"})
		client := c.Client(c.AdminKey)
		add := func(seed byte, slowerRate int) time.Duration {
			followers := otherNodes(c, c.Leader())
			followers[1].Throttle(slowerRate) // the later in the chain
			began := time.Now()
			id := testrepo.Must(client.BeginWith(t.Context(), control.Opening{Staged: true})).ID
			testrepo.Must(change{Request: request{ID: id, Stage: "next"}, Files: files{fmt.Sprint("g", seed): noise(seed, 300_000)}}.Send(t.Context(), client))
			return time.Since(began)
		}
		if took := add(1, 100_000); took < time.Second || took > 9*time.Second {
			t.Errorf("beside a slower follower it took %v", took)
		}
		time.Sleep(5 * time.Second) // until that batch is long past
		if took := add(2, 5000); took > 3*time.Second {
			t.Errorf("beside a very slow one it took %v", took)
		}
	})
}

// The followers' own requests would take a minute.
func TestEveryFarFollowerIsPushedAFix(t *testing.T) {
	simulate(t, 3, func(t *testing.T, c *cluster) {
		c.Publish(files{"f": "first"})
		c.Leader().Distance(roundTrip / 2)
		followers := otherNodes(c, c.Leader())
		for _, n := range followers {
			n.Throttle(10_000)
		}
		time.Sleep(20 * time.Second) // for the leader to notice
		began := time.Now()
		fix := files{"fix": noise(1, 1_500_000)}
		version := c.Publish(fix)
		for _, n := range followers {
			wantFiles(t, n, version, fix)
		}
		if took := time.Since(began); took > 3*time.Second {
			t.Errorf("it took %v", took)
		}
	})
}

func TestTheNearestFollowerSucceedsALostLeader(t *testing.T) {
	simulate(t, 3, func(t *testing.T, c *cluster) {
		c.Publish(files{"f": "first"})
		for round := range 3 { // one may go right by chance
			leader := c.Leader()
			followers := otherNodes(c, leader)
			near, far := followers[round%2], followers[1-round%2]
			leader.DelayFrom(near, 0)
			leader.DelayFrom(far, 30*time.Millisecond)
			time.Sleep(15 * time.Second) // for the leader to notice
			leader.Stop()
			if c.Leader() != near {
				t.Fatalf("in round %d, the farther one leads", round)
			}
			leader.Start()
		}
	})
}

func TestTheNodeThatPublishersHaveChosenIsTheSuccessorBeforeTheLeadMoves(t *testing.T) {
	simulate(t, 3, func(t *testing.T, c *cluster) {
		c.Publish(files{"f": "first"})
		leader := c.Leader()
		chosen := follower(c)
		leader.DelayFrom(chosen, roundTrip)
		time.Sleep(20 * time.Second) // for the leader to notice
		client := clientAt(t, c, func(address string) time.Duration {
			if address == config.ControlAddr(chosen.Address) {
				return time.Millisecond
			}
			return roundTrip
		})
		for i := range 8 { // with no lull, and before the leader's patience ends
			testrepo.Must(change{Files: files{"g": fmt.Sprint(i)}, Request: request{Overwrite: true}}.Send(t.Context(), client))
			time.Sleep(500 * time.Millisecond)
		}
		if c.Leader() != leader {
			t.Fatal("the lead has moved already")
		}
		leader.Stop()
		if c.Leader() != chosen {
			t.Error("the other follower leads")
		}
	})
}

// Each change would have one of them close hundreds of lanes, and the other open as many.
func TestFollowersThatAreAboutAsFarDoNotTakeTurnsAsSuccessor(t *testing.T) {
	simulate(t, 3, func(t *testing.T, c *cluster) {
		c.Publish(files{"f": "first"})
		leader := c.Leader()
		followers := otherNodes(c, leader)
		first, other := followers[0], followers[1]
		for _, delays := range [][2]time.Duration{{0, 100}, {62, 100}, {62, 58}} {
			leader.DelayFrom(first, delays[0]*time.Millisecond)
			leader.DelayFrom(other, delays[1]*time.Millisecond)
			time.Sleep(30 * time.Second) // for the leader to notice
		}
		leader.Stop()
		if c.Leader() != first {
			t.Error("the successor changed for 4 ms")
		}
	})
}

// The follower's own requests would take a minute.
func TestASmallPublishReachesAFarFollowerThoughItsPushIsStuck(t *testing.T) {
	simulate(t, 3, func(t *testing.T, c *cluster) {
		c.Publish(files{"f": "first"})
		leader, far := c.Leader(), follower(c)
		time.Sleep(2 * time.Second)
		beforeLanes := time.Now()
		leader.DelayFrom(far, 30*time.Millisecond)
		time.Sleep(15 * time.Second) // for the leader to notice
		far.Throttle(1000)
		leader.StallLargeWrites(beforeLanes)
		began := time.Now()
		far.AwaitVersion(c.Publish(files{"fix": noise(1, 50_000)}))
		if took := time.Since(began); took > time.Second {
			t.Errorf("it took %v", took)
		}
	})
}

func TestALoneBuildersUploadGoesToEveryFollowerAtOnce(t *testing.T) {
	simulate(t, 5, func(t *testing.T, c *cluster) {
		c.Publish(files{"f": "first"})
		time.Sleep(time.Second) // for all to be proven
		for _, n := range otherNodes(c, c.Leader()) {
			n.Throttle(500_000)
		}
		client := c.Client(c.AdminKey)
		began := time.Now()
		id := testrepo.Must(client.BeginWith(t.Context(), control.Opening{Staged: true})).ID
		testrepo.Must(change{Request: request{ID: id, Stage: "next"}, Files: files{"g": noise(1, 900_000)}}.Send(t.Context(), client))
		if took := time.Since(began); took > 1500*time.Millisecond {
			t.Errorf("it took %v, where one connection to one follower needs 1.8 s", took)
		}
	})
}

func TestANewLeaderHasReadTheOthersClocksAlready(t *testing.T) {
	simulate(t, 3, func(t *testing.T, c *cluster) {
		c.Publish(files{"f": "first"})
		leader := c.Leader()
		const roundTrip = 150 * time.Millisecond
		for _, n := range otherNodes(c, leader) {
			n.Distance(roundTrip / 2)
		}
		time.Sleep(20 * time.Second)
		leader.Stop()
		began := time.Now()
		testrepo.Must(control.Leads.Do(t.Context(), c.Client(c.AdminKey), control.None{}))
		if took := time.Since(began); took > 6*roundTrip {
			t.Errorf("it took callers after %v", took)
		}
	})
}

func TestAnUploadWhoseLanesTimeOutDoesNotWaitForTheSameLeaderAgain(t *testing.T) {
	simulate(t, 3, func(t *testing.T, c *cluster) {
		c.Publish(files{"f": "first"})
		time.Sleep(time.Second) // for all to be proven
		client := clientAt(t, c, func(string) time.Duration { return roundTrip })
		records, _, err := change{Files: files{"g": noise(1, 400_000)}}.Build()
		check(t, err)
		id := begin(t, client)
		silence(t, c.Leader())
		began := time.Now()
		check(t, client.UploadInAnyOrder(t.Context(), id, records))
		if took := time.Since(began); took > 3*time.Second {
			t.Errorf("it took %v", took)
		}
	})
}

func TestACallerThatAsksDuringAnElectionIsToldItsResult(t *testing.T) {
	simulate(t, 3, func(t *testing.T, c *cluster) {
		c.Publish(files{"f": "first"})
		time.Sleep(5 * time.Second) // for an heir to be named
		leader, asked := c.Leader(), follower(c)
		secure := testrepo.Must(testrepo.Must(credential.Load(c.AdminKey)).ClientTLS(c.Repo.Authority))
		once := control.NewPeer(asked.Address, &http.Transport{TLSClientConfig: secure, DialContext: testcluster.Network.Dial}, time.Minute)
		defer once.Close()
		leader.Stop()
		time.Sleep(time.Millisecond)
		_, err := control.Leads.Do(t.Context(), once, control.None{})
		if retry, refused := errors.AsType[*control.RetryError](err); refused && retry.Leader != c.Leader().Address {
			t.Errorf("it named %q: %v", retry.Leader, err)
		}
	})
}

func TestANewLeaderForwardsWhatItHoldsOfAnUpload(t *testing.T) {
	simulate(t, 3, func(t *testing.T, c *cluster) {
		c.Publish(files{"f": "first"})
		leader := c.Leader()
		followers := otherNodes(c, leader)
		heir, slow := followers[0], followers[1]
		leader.DelayFrom(slow, roundTrip)
		time.Sleep(20 * time.Second) // for the leader to notice
		slow.Throttle(1000)
		client := c.Client(c.AdminKey)
		id := testrepo.Must(client.BeginWith(t.Context(), control.Opening{Staged: true})).ID
		records, changes, err := change{Files: files{"g": noise(1, 200_000)}}.Build()
		check(t, err)
		check(t, client.Upload(t.Context(), id, records))
		time.Sleep(time.Second)
		leader.Stop()
		slow.Throttle(1e9)
		var ids []object.ID
		for _, record := range records {
			ids = append(ids, record.ID)
		}
		if missing := testrepo.Must(client.Missing(t.Context(), id, ids)); len(missing) > 0 || c.Leader() != heir {
			t.Fatalf("%s leads, and lacks %d objects", c.Leader().Address, len(missing))
		}
		time.Sleep(time.Second)
		slow.Throttle(1000)
		began := time.Now()
		testrepo.Must(client.Publish(t.Context(), request{ID: id, Stage: "next"}, testcluster.Sequence(changes)))
		if took := time.Since(began); took > 10*time.Second {
			t.Errorf("the other follower needed %v more", took)
		}
	})
}

func TestAFarPublishIsProposedWhileItsLastPiecesCross(t *testing.T) {
	simulate(t, 3, func(t *testing.T, c *cluster) {
		c.Publish(files{"f": "first"})
		c.Leader().Distance(roundTrip / 2)
		time.Sleep(20 * time.Second) // for the leader to notice
		client := c.Client(c.AdminKey)
		fix := files{"fix": noise(1, 1_500_000)}
		job := change{Request: request{ID: begin(t, client)}, Files: fix}
		began := time.Now()
		outcome := testrepo.Must(job.Send(t.Context(), client))
		if took := time.Since(began); took > roundTrip {
			t.Errorf("it took %v", took)
		}
		c.Leader().Wipe()
		wantFiles(t, c.Leader(), outcome.Version, fix)
	})
}

func TestLanesThatTurnOutNeedlessSendNoBytes(t *testing.T) {
	simulate(t, 1, func(t *testing.T, c *cluster) {
		c.Publish(files{"f": "first"})
		client, sent := countingClientAt(t, c, func(string) time.Duration { return roundTrip })
		id := begin(t, client)
		_, before, _ := sent.count()
		client.ExpectUpload(id, 10_000_000)
		time.Sleep(10 * time.Second)
		if conns, after, _ := sent.count(); conns < someLanes || after != before {
			t.Errorf("it sent %d bytes over %d connections", after-before, conns)
		}
	})
}

func TestLanesThatWereExpectedNeedNotConnect(t *testing.T) {
	simulate(t, 1, func(t *testing.T, c *cluster) {
		c.Publish(files{"f": "first"})
		client := clientAt(t, c, func(string) time.Duration { return roundTrip })
		records, _, err := change{Files: files{"g": noise(1, 1_000_000)}}.Build()
		check(t, err)
		id := begin(t, client)
		client.ExpectUpload(id, 1_000_000)
		time.Sleep(roundTrip)
		began := time.Now()
		check(t, client.UploadInAnyOrder(t.Context(), id, records))
		if took := time.Since(began); took >= roundTrip {
			t.Errorf("it took %v", took)
		}
	})
}
