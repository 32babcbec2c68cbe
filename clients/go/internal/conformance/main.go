// The driver through which tests/test_conformance.py calls a Session. That file has the protocol.
package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log"
	"os"
	"sync"
	"time"

	"witnessrelay"
)

type command struct {
	witnessrelay.Block
	ID         int                   `json:"id"`
	Call       string                `json:"call"`
	TimeoutMs  time.Duration         `json:"timeout_ms"`
	View       witnessrelay.View     `json:"view"`
	Headers    []witnessrelay.Header `json:"headers"`
	Roster     json.RawMessage       `json:"roster"`
	Result     witnessrelay.Verdict  `json:"result"`
	Root       witnessrelay.Hash     `json:"witness_root"`
	LastHeight uint64                `json:"last_height"`
	Path       string                `json:"path"`
}

type object = map[string]any

// buffers holds the memory of an earlier read.
var buffers = make(chan []byte, 1)

func main() {
	client, err := witnessrelay.NewClient(os.Args[1], os.Args[2])
	if err != nil {
		log.Fatal(err)
	}
	var session *witnessrelay.Session
	var calls sync.WaitGroup
	output := log.New(os.Stdout, "", 0)
	for commands := json.NewDecoder(os.Stdin); commands.More(); {
		var c command
		if err := commands.Decode(&c); err != nil {
			log.Fatal(err)
		}
		if session == nil {
			if session, err = witnessrelay.NewSession(client, c.View, c.Headers...); err != nil {
				log.Fatal(err)
			}
		}
		calls.Add(1)
		go func() {
			defer calls.Done()
			result, err := runCommand(client, session, c)
			if err != nil {
				var apiErr witnessrelay.APIError
				if found := &apiErr; errors.As(err, &found) {
					apiErr = *found
				}
				result = object{"error": err.Error(), "code": apiErr.Code, "state": apiErr.State, "signed": apiErr.Signed, "retryable": witnessrelay.IsRetryable(err)}
			}
			result["id"] = c.ID
			line, _ := json.Marshal(result)
			output.Printf("%s", line)
		}()
	}
	calls.Wait()
}

func runCommand(client *witnessrelay.Client, session *witnessrelay.Session, c command) (object, error) {
	ctx, cancel := context.WithTimeout(context.Background(), c.TimeoutMs*time.Millisecond)
	defer cancel()
	switch c.Call {
	case "put_chain":
		return object{}, session.PutChain(ctx, c.View, c.Headers...)
	case "put_roster":
		return object{}, session.PutRoster(ctx, c.Roster)
	case "post_headers":
		return object{}, session.PostHeaders(ctx, c.Headers...)
	case "post_verdict":
		return object{}, session.PostVerdict(ctx, witnessrelay.Witness{Block: c.Block, Root: c.Root}, c.Result)
	case "put_finalized":
		return object{}, session.PutFinalized(ctx, c.Height)
	case "synchronize":
		return object{}, session.Synchronize(ctx)
	case "publish":
		witness, err := os.ReadFile(c.Path)
		if err != nil {
			return nil, err
		}
		start := time.Now()
		commitment, err := session.PublishWitness(ctx, c.Block, witness)
		return object{"witness_root": commitment.WitnessRoot, "producer": commitment.Producer, "elapsed_s": time.Since(start).Seconds()}, err
	case "sync":
		var content []byte
		for witness, err := range session.SyncWitnesses(ctx, c.Height, c.LastHeight, c.Headers) {
			if err != nil {
				return nil, errors.Join(err, os.WriteFile(c.Path, content, 0o600))
			}
			content = append(content, witness.Bytes...)
		}
		return object{}, os.WriteFile(c.Path, content, 0o600)
	case "read_once":
		witness, err := client.ReadWitness(ctx, c.Block, c.TimeoutMs*time.Millisecond, nil)
		return object{}, errors.Join(err, os.WriteFile(c.Path, witness.Bytes, 0o600))
	case "read":
		var buffer []byte
		select {
		case buffer = <-buffers:
		default:
		}
		start := time.Now()
		witness, err := session.WaitForWitness(ctx, c.Block, buffer)
		if err != nil {
			return nil, err
		}
		result := object{"witness_root": witness.Root, "elapsed_s": time.Since(start).Seconds()}
		err = os.WriteFile(c.Path, witness.Bytes, 0o600)
		select {
		case buffers <- witness.Bytes:
		default:
		}
		return result, err
	}
	return nil, fmt.Errorf("unknown call %q", c.Call)
}
