module tallyfold.org/tallyfold

go 1.26
