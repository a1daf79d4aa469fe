# Bills in a move
