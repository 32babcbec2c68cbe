module witnessrelay

go 1.24
