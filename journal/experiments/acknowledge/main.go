// Command acknowledge is the network and the stopwatch of run.sh.
//
//	acknowledge switch
//	acknowledge time HEAD COMMAND...
//
// The second form runs a publish on version HEAD, and prints the milliseconds until:
// it has printed its version; it has exited; the first, second and last node has
// announced the root; and the last node serves the version.
package main

import (
	"bufio"
	"fmt"
	"io"
	"log"
	"net/http"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"time"
)

func main() {
	if os.Args[1] == "switch" {
		runSwitch(time.Millisecond)
	}
	head := os.Args[2]
	var announced, served [3]time.Time
	var watching sync.WaitGroup
	for i := range announced {
		node := fmt.Sprintf("http://10.9.0.%d:7000", i+1)
		watching.Go(func() {
			get(node + "/watch?after=" + head)
			announced[i] = time.Now()
			for get(node+"/latest") == head {
			}
			served[i] = time.Now()
		})
	}
	time.Sleep(50 * time.Millisecond)

	publish := exec.Command(os.Args[3], os.Args[4:]...)
	publish.Stderr = os.Stderr
	output, err := publish.StdoutPipe()
	check(err)
	start := time.Now()
	check(publish.Start())
	_, err = bufio.NewReader(output).ReadString('\n')
	check(err)
	times := []time.Time{time.Now()}
	check(publish.Wait())
	times = append(times, time.Now())
	watching.Wait()

	slices.SortFunc(announced[:], time.Time.Compare)
	times = append(times, announced[:]...)
	times = append(times, slices.MaxFunc(served[:], time.Time.Compare))
	for _, t := range times {
		fmt.Print(t.Sub(start).Milliseconds(), " ")
	}
	fmt.Println(start.UnixMicro())
}

func get(url string) string {
	response, err := http.Get(url)
	check(err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	check(err)
	return strings.TrimSpace(string(body))
}

func check(err error) {
	if err != nil {
		log.Fatal(err)
	}
}
