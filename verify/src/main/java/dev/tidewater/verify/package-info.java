/** The evidence that no fault gives a wrong answer. Nothing here ships in a node. */
package dev.tidewater.verify;
