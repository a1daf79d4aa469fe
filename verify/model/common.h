// What all the models share. README.md explains how to run them.

// Each model lists its safeguards in an mtype. -DWITHOUT=name removes one.
#ifndef WITHOUT
#define WITHOUT 0
#endif
#define has(safeguard) (WITHOUT != safeguard)

// Going through a named variable makes Spin report the promise's name rather than its formula.
// -DONLY=name checks just that one, since the loss of a safeguard often breaks several.
#ifdef ONLY
#define promise(name, holds) name = (holds); assert(ONLY); name = true
#else
#define promise(name, holds) name = (holds); assert(name)
#endif

#define bitOf(n) (1 << (n))
#define member(n, set) (((set) & bitOf(n)) != 0)
#define subset(small, large) (((small) & ~(large)) == 0)
#define lesser(a, b) ((a) < (b) -> (a) : (b))
#define greater(a, b) ((a) > (b) -> (a) : (b))

// Faults may stop at any moment, so that a later fault can never be what rescues a stuck run.
byte faults = FAULTS;

active proctype faultsStop() {
    faults = 0
}
