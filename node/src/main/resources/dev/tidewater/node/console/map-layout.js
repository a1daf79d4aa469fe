// Gives each tile and cell a box. Detail gives way as workers grow in number, so that all of them always fit.

const TILE_ASPECT = 1.35;
const CELL_ASPECT = 1.1;
const SMALLEST_CELL_PIXELS = 20;

/** Returns the height that the map needs. */
export function layOut(tiles, width) {
  const room = width < 700 ? 620 : 430;
  const height = tiles.length <= 4 && width >= 700 ? 280 : room + (tiles.length > 200 ? 50 : 0);
  const grid = gridFor(tiles.length, width, height, TILE_ASPECT);
  const gap = Math.max(3, Math.min(14, grid.height / 12));
  // Cells are of one size, so that the emptiness of a tile shows; but one crowded worker does not shrink all the others'.
  const counts = tiles.map((tile) => tile.cells.length).sort((a, b) => a - b);
  const usual = counts[Math.floor(counts.length * 0.9)];
  tiles.forEach((tile, index) => {
    tile.box = boxIn({ x: 0, y: 0, width, height }, grid, index, gap);
    tile.titleHeight = titleHeightFor(tile.box);
    const area = areaOf(tile);
    tile.striped = gridFor(usual, area.width, area.height, CELL_ASPECT).size < SMALLEST_CELL_PIXELS;
    if (tile.striped) layOutStripes(tile, tile.titleHeight > 0 ? area : tile.box);
    else layOutCells(tile, area, Math.max(usual, tile.cells.length));
  });
  return height;
}

function titleHeightFor({ width, height }) {
  if (width >= 170 && height >= 110) return 36;
  return width >= 40 && height >= 36 ? 16 : 0;
}

function areaOf(tile) {
  const { x, y, width, height } = tile.box;
  const margin = Math.max(1.5, Math.min(10, height / 16));
  const top = tile.titleHeight || margin;
  return { x: x + margin, y: y + top, width: width - 2 * margin, height: height - top - margin };
}

/**
 * Where cells would be specks, a worker is one tank with a stripe for each range. Its frozen copies then take room only
 * if it has nothing else; the others are points for streams to start from.
 */
function layOutStripes(tile, area) {
  const unfrozen = tile.cells.filter((cell) => cell.kind !== 'frozen');
  const stripes = unfrozen.length > 0 ? unfrozen : tile.cells;
  tile.cells.forEach((cell) => {
    cell.box = { x: area.x + area.width / 2, y: area.y + area.height / 2, width: 0, height: 0 };
  });
  stripes.forEach((cell, index) => {
    const [from, until] = [index, index + 1].map((edge) => Math.round(area.x + (area.width * edge) / stripes.length));
    cell.box = { x: from, y: Math.round(area.y), width: Math.max(1, until - from), height: Math.round(area.height) };
  });
}

function layOutCells(tile, area, places) {
  const grid = gridFor(places, area.width, area.height, CELL_ASPECT);
  const gap = Math.max(0.75, Math.min(6, grid.width / 10, grid.height / 10));
  tile.cells.forEach((cell, index) => {
    cell.box = boxIn(area, grid, index, gap);
  });
}

/** The grid of at least this many places in which a box of the given shape is largest. */
function gridFor(places, width, height, aspect) {
  let best = { size: -1 };
  for (let rows = 1; rows <= Math.max(1, places); rows++) {
    const columns = Math.max(1, Math.ceil(places / rows));
    const size = Math.min(width / columns / aspect, height / rows);
    if (size > best.size) best = { size, rows, columns, width: width / columns, height: height / rows };
  }
  return best;
}

function boxIn(area, { rows, columns }, index, gap) {
  const stepX = (area.width + gap) / columns;
  const stepY = (area.height + gap) / rows;
  return {
    x: area.x + (index % columns) * stepX,
    y: area.y + Math.floor(index / columns) * stepY,
    width: Math.max(0.5, stepX - gap),
    height: Math.max(0.5, stepY - gap),
  };
}
