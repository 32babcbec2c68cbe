package witnessrelay

import (
	"encoding/json"
	"strings"
	"testing"
)

func TestNewClientChecksItsArguments(t *testing.T) {
	for _, address := range []string{"", "https://relay:7401", "relay:7401/v1", "relay:port", "relay", "relay:", "relay:65536"} {
		if _, err := NewClient(address, "token"); err == nil {
			t.Errorf("address %q was accepted", address)
		}
	}
	for _, token := range []string{"\n", "first\nsecond"} {
		if _, err := NewClient("relay:7401", token); err == nil {
			t.Errorf("token %q was accepted", token)
		}
	}
	if client, err := NewClient("http://[::1]:7401/", "\ufefftoken\r\n"); err != nil || client.token != "token" {
		t.Errorf("client %v, error %v", client, err)
	}
}

func TestHeaderHasTheJSONOfTheAPI(t *testing.T) {
	hash, address := strings.Repeat("ab", 32), strings.Repeat("cd", 20)
	expected := `{"height":7,"block_hash":"` + hash + `","producer":"` + address + `"}`
	var header Header
	if err := json.Unmarshal([]byte(strings.Replace(expected, address, "0X"+strings.ToUpper(address), 1)), &header); err != nil {
		t.Fatal(err)
	}
	if actual, _ := json.Marshal(header); string(actual) != expected {
		t.Errorf("JSON %s, expected %s", actual, expected)
	}
	if json.Unmarshal([]byte(strings.Replace(expected, hash, address, 1)), &header) == nil {
		t.Error("an address was accepted as a hash")
	}
}
