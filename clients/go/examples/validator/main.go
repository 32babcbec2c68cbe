// A minimal validator. Standard input stands in for the chain: one JSON header per line.
// CHAIN_FILE has the body of PUT /v1/chain.
package main

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"log"
	"os"
	"time"

	"witnessrelay"
)

func main() {
	if len(os.Args) != 4 {
		log.Fatal("usage: validator API_ADDRESS TOKEN_FILE CHAIN_FILE < HEADERS")
	}
	var view witnessrelay.View
	chain := json.NewDecoder(must(os.Open(os.Args[3])))
	chain.DisallowUnknownFields()
	check(chain.Decode(&view))
	client := must(witnessrelay.NewClient(os.Args[1], string(must(os.ReadFile(os.Args[2])))))
	session := must(witnessrelay.NewSession(client, view))
	defer session.Close()

	var witness witnessrelay.Witness
	for headers := json.NewDecoder(os.Stdin); headers.More(); {
		var header witnessrelay.Header
		check(headers.Decode(&header))
		ctx, cancel := context.WithTimeout(context.Background(), 30*time.Second)
		check(session.PostHeaders(ctx, header))
		witness = must(session.WaitForWitness(ctx, header.Block, witness.Bytes))
		verdict := executeBlock(witness.Bytes)
		check(session.PostVerdict(ctx, witness, verdict))
		check(session.PutFinalized(ctx, header.Height))
		cancel()
		fmt.Printf("block %d: %d bytes, root %s, verdict %q\n", header.Height, len(witness.Bytes), witness.Root, verdict)
	}
}

// executeBlock stands in for execution. A real validator returns VerdictError for its own failures.
func executeBlock(witness []byte) witnessrelay.Verdict {
	if bytes.HasPrefix(witness, []byte("invalid")) {
		return witnessrelay.VerdictInvalid
	}
	return witnessrelay.VerdictValid
}

func check(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

func must[T any](value T, err error) T {
	check(err)
	return value
}
