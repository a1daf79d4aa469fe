package dev.tidewater.verify.sim.ports;

import dev.tidewater.engine.port.ObjectStore;
import dev.tidewater.engine.port.StoreContract;
import dev.tidewater.verify.sim.world.Dice;
import dev.tidewater.verify.sim.world.World;

class SimStoreTest extends StoreContract {
    private final SimStore shared = new SimStore(World.create(new Dice(1)));

    @Override
    protected ObjectStore connect() {
        return shared.connect("host");
    }
}
